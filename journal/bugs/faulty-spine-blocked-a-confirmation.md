# One spine without a path to the lighthouses made `submit` of a list fail

- **Found by** an independent tester of the directory (a model).
- **Symptom.** `submit` at a relay or portal failed after 30 s, although every group had committed the list.
- **Cause.** A router waited for the reports of both its neighbors above, also if one could never make one.
- **Fix.** A router announces in an optional field that it abstains, once it holds the list and has verified every group that it can reach. One abstention lowers the number of required reports from two to one if no third neighbor is connected.
  Readiness would not do, because a ready spine may lack a regional home. Several abstentions do not count, because every honest spine abstains during a cut.
- **Cost.** Of exactly two neighbors, a seized one can report the commit of a group that the other cannot reach. Only signed commits could tell that from a broken path.
- **Tests.** `TestListIsConfirmedBesideOneRouterThatLacksLinks`, `TestSeizedSpineCannotConfirmAListForAHomeThatIsCutOff`.
