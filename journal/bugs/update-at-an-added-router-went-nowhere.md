# An update that was submitted to a router that it added went nowhere

- **Found by** an independent tester of the operators' tools (a model).
- **Symptom.** `submit` printed "accepted", but no old router got the update.
- **Cause.** The old routers refuse an added router's links until they have that very update.
- **Fix.** A router that was started with the submitted version, and has never had an update, refuses it unless most of its links are up. The error names the routers that can take it.
  Refusing every update at a router that lacks links was rejected, because an operator must be able to submit one inside a cut, and to a router that has fallen behind.
- **Cost.** The refusal takes 5 s, for which the router waits for its links. A router whose bundle was installed by hand can refuse too, while half of its neighbors are down.
- **Tests.** `TestSubmissionToAnAddedRouterFailsOrReachesTheOldOnes`.
