# A login on the only device hid a missed call

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** A caller dialed a closed phone, which then logged in. The attempt neither rang nor was shown as missed, in 6 of 6 trials for each of two triggers.
- **Cause.** A phone shows no attempt that may have rung at a device which it has replaced, and infers such a device from the versions.
  1. After the phone's own unanswered call, `Close` renewed the tenure. Without a push token it did not save that version, so the next login met a conflict.
  2. After a rolling restart of the lighthouses, the login's version rose to their new floor, which looked like the gap of a change of device.
- **Fix.** `Close` saves the latest committed version. A login that rises to the floor looks for the gap in the version that it has replaced.
- **Limits.** The call is still hidden if the phone was killed between a commit and its acknowledgment, and then uses `Login` instead of `Resume`.
  It cannot tell that from a copy of its profile that has rung. `TestLoginShowsAMissedCallAfterAKillBeforeTheAcknowledgment` is expected to fail.
  The explorer reports this as `lost-call` with seeds 9002972, 884146, 9009512 and 9011538. In the last three, the unacknowledged commit is that of a new push subscription.
- **Tests.** `TestLoginShowsAMissedCallAfterACloseThatRenewedTheTenure`, `TestLoginOfTheOnlyDeviceShowsAMissedCallAfterARollingRestart`,
  `TestTakeoverAfterARollingRestartHidesACallThatRangAtTheOtherDevice`.
