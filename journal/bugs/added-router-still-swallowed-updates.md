# An added router still accepted an update that went nowhere

- **Found by** an independent tester of the operators' tools (a model), in [the first fix](update-at-an-added-router-went-nowhere.md).
- **Symptom.** No old router got an update that a new one had accepted, if the operator had published twice, or had added more spines than the network had.
- **Cause.** The router guessed from its version and its links whether the network knew it. A later version, and links to other new routers, defeated that guess.
- **Fix.** The authority records which version has added each router or its key, and a view states whether any router is older. Such a router refuses a topology update until it has received one from a neighbor.
  The oldest routers accept every update, so a network that was first deployed at a later version can still be updated.
- **Cost.** A view has two more optional fields. If a network has never had an update, and a cut leaves only newer routers on one side, those need their bundles by hand.
- **Tests.** `TestSubmissionToAnAddedRouterFailsOrReachesTheOldOnes`, `TestAddedRouterRefusesAnUpdateAlthoughMostOfItsLinksWork`.
