# Contacts that were unreadable for a second lost the call that woke the phone

- **Found by.** A review of the SDK's code (a model).
- **Symptom.** The attempt neither rang nor was reported as missed, although the storage recovered while its caller waited.
- **Cause.** [An unreadable book](blocked-caller-rings.md) gave `VerdictIgnore`. The core remembers that verdict for the attempt, and dismisses its held invite.
- **Fix.** It gives the new `VerdictDefer`, which sends nothing and is not remembered. Each retransmission is screened anew, and so is each repetition of a
  stale invite's age query. A missed call is screened every second.
- **Rejected.** Forgetting every `VerdictIgnore` would let an attempt ring after the application has decided to ignore it.
- **Cost.** The ring can wait for the caller's next transmission.
- **Tests.** `TestAttemptRingsAfterDeferredScreening` (16 of 24 cases fail with the old verdict) and `TestCancelledAttemptIsMissedAfterDeferredScreening` in
  `internal/lab/scenario`, and `TestBlockByAnotherStoreHoldsWhileTheBookIsUnreadable` in `internal/app/contacts`.
- **Second fix.** Three more cases lost the call.
  - A running phone gave up after a minute. It now keeps up to 16 such calls in memory until the application decides (`TestRunningPhoneShowsAnAttemptAfterALongDeferredScreening`).
  - An awake phone kept nothing of an attempt that ended meanwhile. It now schedules the missed call at the first deferral (`TestAwakePhoneShowsAnAttemptThatEndedDuringDeferredScreening`).
  - Nothing woke a phone that had suspended or closed. It now gets the [final push](kill-during-wake-loses-call.md) (`TestFinalPushShowsAnAttemptWhoseScreeningWasDeferred`).
- **Third fix.** `Suspend` returned nil, and so permitted the exit, while the deferred call existed only in memory. It now waits for the verdict, as it does for any call that has woken
  the phone. The cost is that a called phone stays awake while its book is unreadable: `Suspend` fails when its context ends, and an exit then counts as a kill.
  `TestCancelledAttemptIsMissedAfterASuspensionDuringDeferredScreening` required the suspension to complete first. It now restarts the process whenever that completes.
- **What remains.** The phone is closed or killed, and its book is still unreadable at the final push. After the hold time only the profile could then name the caller, and it must record no call.
  Reporting the call unscreened would show blocked callers. `TestCancelledAttemptIsMissedAfterACloseDuringDeferredScreening` wakes after 5 minutes, and is expected to fail.
- **Failed attempt.** A prototype saved each deferred call in the record of shown calls, screened it again at the next start, and dismissed its invite. That test passed.
  But `state.json` then held the caller's address and name until the next start, also for a blocked caller, and the profile must record no call. A seal would not help,
  because its key must be in the profile too. The dismissal also [prevented the final push](ignored-caller-causes-final-push.md).
