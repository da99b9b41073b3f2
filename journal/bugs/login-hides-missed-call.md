# A login on the only device hid a missed call

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** A caller dialed a closed phone, which then logged in. The attempt neither rang nor was shown as missed, in 6 of 6 trials for each of two triggers.
- **Cause.** A phone shows no attempt that may have rung at a device which it has replaced, and infers such a device from the versions.
  1. After the phone's own unanswered call, `Close` renewed the tenure. Without a push token it did not save that version, so the next login met a conflict.
  2. After a rolling restart of the lighthouses, the login's version rose to their new floor, which looked like the gap of a change of device.
- **Fix.** `Close` saves the latest committed version. A login that rises to the floor looks for the gap in the version that it has replaced.
- **Third trigger.** The phone was killed between a commit and its acknowledgment, and then used `Login`. The conflict looked like a copy of its profile that had rung.
  The explorer reported `lost-call` with seeds 9002972, 884146, 9009512 and 9011538. In the last three, the commit was that of a new push subscription.
- **Second fix.** A conflict names the binding's tenure and incarnation. It shows no other device if that tenure includes the saved version, or if the incarnation is one of
  the last four that the profile has saved. A phone saves its incarnation before it requests a new tenure.
- **Cost.** One more write of `state.json` before a login, but none before a wake from a suspension. A copy of the profile that was taken during the current tenure
  counts as the same device at a `Login`, as it always has at a `Resume`. [That was a bug](stale-backup-shows-rung-call.md), and the rule is narrower now.
- **Fourth trigger.** A roam or logout interrupted an identity's first login after its commit and before the reply (explorer seeds 910201 and 12003837). The next
  request replaced a version that the phone had never held, which counted as another device's.
- **Third fix.** A process that has held no version infers no other device if every conflict has named its own incarnation (`TestInterruptedFirstLoginShowsAMissedCall`).
- **Fifth trigger.** The phone was killed between the commit of an identity's first login and the reply. A review of this file (a model) named it.
  Explorer seed 20180833 showed it with a `Resume` (`TestResumeShowsAMissedCallAfterAKillDuringTheFirstLogin`).
- **Fourth fix.** A conflict with a saved incarnation that has only requested an unbound identity counts as the phone's own (`TestLoginShowsAMissedCallAfterAKillDuringTheFirstLogin`).
  If the storage failed to save that incarnation's later request for a takeover, a call that rang at the other device can be shown as missed.
- **Failed attempt.** Counting every saved incarnation as the phone's own showed such a call (`TestLoginAfterAKillDuringATakeoverHidesACallThatRangElsewhere`).
- **Open.** The call stays hidden if the unsaved commit was a takeover, rose to the group's floor, or was followed by three starts that committed nothing.
  `TestLoginShowsAMissedCallAfterAKillDuringATakeover` is expected to fail.
- **Tests.** `TestLoginShowsAMissedCallAfterACloseThatRenewedTheTenure`, `TestLoginOfTheOnlyDeviceShowsAMissedCallAfterARollingRestart`,
  `TestTakeoverAfterARollingRestartHidesACallThatRangAtTheOtherDevice`, `TestLoginShowsAMissedCallAfterAKillBeforeTheAcknowledgment`,
  `TestLoginShowsAMissedCallAfterAKillDuringANewSubscription`, `TestLoginShowsAMissedCallAfterALoginThatSavedNoVersion`.
