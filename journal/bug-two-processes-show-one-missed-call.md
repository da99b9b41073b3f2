# Open: two processes of one device both show a missed call

- **Found by** the explorer, seeds 9330232 and 12003799 (`repeated-event`).
- **Symptom.** A process has an invite that it has not yet reported, and is cut off. A copy of its profile resumes, and shows the missed call. The first process then shows it too.
- **Cause.** The first process does not know that it was replaced, and the second cannot tell it from one that was killed. The profile's lock prevents this without a copy.
- **No fix was tried.** If either process stayed silent, a phone that is killed or cut off would lose the call.
- **Test.** `TestTwoProcessesOfADeviceShowAMissedCallOnce` is expected to fail.
