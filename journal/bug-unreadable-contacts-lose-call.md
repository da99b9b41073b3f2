# Contacts that were unreadable for a second lost the call that woke the phone

- **Found by.** A review of the SDK's code (a model).
- **Symptom.** The attempt neither rang nor was reported as missed, although the storage recovered while its caller waited.
- **Cause.** [An unreadable book](bug-blocked-caller-rings.md) gave `VerdictIgnore`. The core remembers that verdict for the attempt, and dismisses its held invite.
- **Fix.** It gives the new `VerdictDefer`, which sends nothing and is not remembered. Each retransmission is screened anew, and so is each repetition of a
  stale invite's age query. A missed call is screened every second, for a minute.
- **Rejected.** Forgetting every `VerdictIgnore` would let an attempt ring after the application has decided to ignore it.
- **Cost.** The ring can wait for the caller's next transmission. An attempt is still not shown if the phone suspends or closes while the book is unreadable,
  or if that lasts for over a minute.
- **Tests.** `TestAttemptRingsAfterDeferredScreening` (16 of 24 cases fail with the old verdict) and `TestCancelledAttemptIsMissedAfterDeferredScreening` in
  `internal/lab/scenario`, and `TestBlockByAnotherStoreHoldsWhileTheBookIsUnreadable` in `internal/app/contacts`.
- **What remains.** `TestCancelledAttemptIsMissedAfterASuspensionDuringDeferredScreening` is expected to fail. No fix was tried.
