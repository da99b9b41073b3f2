# `recover` undid `rotate activate`

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** With a backup from between `rotate add` and `activate`, memberships were signed with the outgoing key again, and ended at `retire`.
- **Cause.** Recovery kept the backup's active key.
- **Fix.** It activates the newest key that has signed the certificate of a bundle.
- **Test.** `TestRecoveryKeepsTheActiveAuthorityKey`.
