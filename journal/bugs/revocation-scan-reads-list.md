# A long revocation list delayed the notice to a revoked phone

- **Found by** an independent tester of the operators' tools (a model).
- **Symptom.** With a million entries, a newly revoked phone showed `online` for over a minute.
- **Cause.** The scan for its binding read 512 rows every 20 ms, and the list's own rows counted.
- **Fix.** Only bindings count. A step skips up to 32,768 other rows, of which it reads only the kind.
- **Cost.** None.
- **Tests.** `TestRevocationRowsDoNotDelayTheNoticeOfARevokedPhone`.
