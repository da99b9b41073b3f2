# Open: two processes of one device both show a missed call

- **Found by** the explorer, seeds 9330232 and 12003799 (`repeated-event`).
- **Symptom.** A process has an invite that it has not yet reported, and is cut off. A copy of its profile resumes, and shows the missed call. The first process then shows it too.
- **Cause.** The first process does not know that it was replaced, and the second cannot tell it from one that was killed. The profile's lock prevents this without a copy.
- **Failed attempt.** A process that reports a missed call only while its portals respond passes the test below. But an only process that is cut off until its invite is
  no longer held, and then killed, loses the call: `TestOnlyProcessThatIsCutOffAndKilledShowsItsMissedCall` failed.
- **Why no fix is safe.** The first process has the same input with and without a copy. The copy has the same input whether the first is cut off or killed.
  Each must show the call when it is alone, so both do.
- **Test.** `TestTwoProcessesOfADeviceShowAMissedCallOnce` is expected to fail.
