# A standby erased the missed calls of its own profile

- **Found by** an independent tester of the clients (a model).
- **Symptom.** Calls to the member as which an instance stood by left no report.
- **Cause.** Its phone answered `VerdictIgnore`, which acknowledges a call's record.
- **Fix.** It answers `VerdictDefer`.
- **Cost.** None.
- **Tests.** `TestStandbyKeepsTheMissedCallsOfItsProfile`.
