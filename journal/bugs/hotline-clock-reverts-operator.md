# A failed instance's clock reverted an operator's state after a restart

- **Found by** an independent tester of the hotline (a model).
- **Symptom.** A sleeping operator who had signed in counted as signed out again.
- **Cause.** Across a restart, only the clocks of two machines ordered an operator's records.
- **Fix.** Each record has the version of its writer's registration, which the network raises at each takeover. That orders the records before any clock does.
- **Cost.** An operator's record has up to 9 more bytes.
- **Tests.** `TestInstanceWithAClockAheadDoesNotRevertASignInAfterARestart`.
