# Open: a late wake for a dead caller marks the callee at its portal

- **Found by** an independent tester (a model), in 3 of 3 trials on real processes.
- **Symptom.** The caller dies before a late wake. The callee sends a frame through its portal 20 to 24 s after the wake. The caller can predict that time,
  so a portal that is seized more than 10 s after the wake can show the callee.
- **Cause.** The phone waits 20 s for the caller of a stale invite. It then shows the missed call and dismisses the invite. Only that frame tells the
  lighthouses that the phone was not killed during the wait, and needs no [second push](killed-phone-loses-call.md).
- **Tried: ending the wait with the last query,** after about 5 s. No late frame remains, but a caller with an outage of 4 to 10 s no longer rings:
  all 8 cases of `TestStaleInviteRingsAfterAnOutageOfItsCaller` fail.
- **Tried: no dismissal.** A second push follows, and its `Resume` sends frames even later. `TestPhoneThatCompletesItsQueryGetsNoSecondPush` fails.
- **Tried: dismissing with the last query, and waiting on.** No late frame remains, but a phone that is killed 8 s after its wake loses the call.
- **Not tried.** Showing the missed call with the last query, and letting it ring afterward, would give one attempt two reports. Saving the invite in the profile
  would record a call there. A new mark could cancel the second push and keep the invite, but a killed phone would then need another wake within the hold time.
- **Test.** `TestLateWakeForADeadCallerSendsNoLateFrame`, expected to fail.
