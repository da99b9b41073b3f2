# A publication erased the keys of current handles

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** Routers first started with bundles that were 200 days old. After the next publication no awake phone rang, although all showed `online`.
- **Cause.** A group seals at most 126 epochs ahead of its [key time](../key-clock.md), which starts at the bundle's epoch. The update held the same secret, ratcheted to the authority's wall clock, and replaced the router's copy.
- **Fix.** A router keeps its own copy of a secret that it already holds. Only its key clock erases epochs.
- **Cost.** An update no longer hastens the erasure after a group's outage, so that takes up to two epochs of running time.
- **Tests.** `TestPublicationAfterAnOldFirstBundleKeepsTheHandles`.
