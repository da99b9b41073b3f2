# No list followed the revocations that routers had refused

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** A restored authority revoked 1,001 members, and routers refused its files. After `recover` and `publish` the first of them was still online.
- **Cause.** The entries counted as signed, and the merge did not mark the union as a new list.
- **Fix.** A merge or recovery that leaves the state with entries or a version that the routers lack makes the next publication write a list.
- **Test.** `TestPublicationAfterAMergeHasTheRefusedRevocations`.
