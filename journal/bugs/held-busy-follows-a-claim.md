# A caller got `busy` while its callee rang

- **Found by** an independent tester of the core (a model).
- **Symptom.** After a change of leader, the caller got `callee_busy` at the instant at which its callee began to ring. The callee rang until the timeout, and an answer gave `gone`.
- **Cause.** The callee's BUSY reached a leader that did not know the attempt yet, so it released no record and waited. The callee suspended, and the caller's next transmission woke it.
  That wake claimed the record. The leader forwarded a waiting rejection once the record was no longer open, which is also true for a claimed one.
- **Fix.** The leader discards a rejection whose record is claimed. The call then rings and can connect, as it does when the callee is killed before its release commits.
- **Cost.** If the rejecting process itself has the claim, its response waits for the next delivery of the invite.
- **Tests.** `TestHeldRejectionIsDiscardedIfALaterProcessClaimsTheAttempt`.
