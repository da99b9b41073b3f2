# A lighthouse without a list that started before its group installed a refused one

- **Found by** an independent tester of recent fixes (a model), with real routers.
- **Symptom.** After a power loss, the member without `revocations.update` started 6 s before the others. It installed a spine's list from an outdated authority, and a revoked member logged in.
- **Cause.** The timeouts of the [earlier fix](empty-lighthouse-accepts-refused-list.md) ran from a spine's first announcement, even while the group was down.
- **Fix.** They do not run while the lighthouse has no lease, and neither it nor a connected lighthouse has a list. It registers no phone in that state.
- **Failed attempt.** The first version passed in virtual time only, because the router's `clockGate` hid the core's `HasLease`.
- **Cost.** A group in which no member has a list downloads one up to 3 s after its lease, if any lighthouse is down.
- **Second fix.** Such a group installed the refused list if every holder of the previous one was down. If its topology needs a list, it admits nobody meanwhile, so
  waiting is safe. While another group is entirely disconnected, it now downloads no list after the one that its topology names.
  `TestGroupThatNeedsAListWaitsForAGroupThatMayHoldOne` fails without that. The group stays unready until a member of the other returns, or the operator submits the list at one of its lighthouses.
- **Still open** for a group whose topology needs no list. `TestGroupWithoutAListWaitsForAGroupThatHoldsOne` is expected to fail.
- **Failed attempt.** The same wait for every group passes that test, and fails `TestGroupOutageDelaysNoListOfAServingGroupNorOneThatTheTopologyNames`. Such a group
  serves while it waits, so it admits the members of both lists, also if the new one is right. Untried: fetching the earlier list when a holder returns, and enforcing both.
- **Tests.** `TestLighthouseWithoutAListWaitsForItsGroup` fails without the fix. `TestLighthouseWithoutAListRefusesOneThatTheOthersHaveRefused` and
  `TestGroupThatNeedsAListInstallsNoOutdatedOneDuringTheOutageOfItsHolders` have the cases with real routers.

[Revocation rows](../revocation-rows.md) have since replaced the mechanism that this entry describes.
