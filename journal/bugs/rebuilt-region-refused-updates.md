# A region that was rebuilt during a cut refuses updates (open)

- **Found by** an independent tester of the SDK and the operators' tools (a model). It was a regression of [the fix for added routers](added-router-still-swallowed-updates.md).
- **Symptom.** All routers of a region with a home get new keys during a cut. Each then refuses a topology update, and asks for an older router, of which the region has none.
- **Cause.** A new router takes every missing link for one that the older routers refuse.
- **Tried and reverted.** A new relay of a region with a home accepted the update if its latest dial of every global spine had failed without a rejection, and every older neighbor in the region was connected.
  An independent tester of calls (a model) added a region whose relays the spines' firewall did not admit yet. `submit` exited with 0, also after the firewall was opened, but the core never got the update, and kept refusing the region.
- **Why it stays open.** In both cases every router of the region is new, and no packet reaches the core. The relay cannot observe whether the core has the update, so it must give the same answer in both.
  A refusal is visible, and [bundles by hand](../../docs/operations.md#a-router-that-cannot-catch-up) complete the change. A false confirmation is invisible, and the update may hold a revocation.
- **Rejected.** Comparing a router's age only with that of its own region would let an added region accept an update that never reaches the core, even without a firewall.
- **Tests.** `TestRegionThatWasRebuiltDuringACutAcceptsAnUpdate` is expected to fail. `TestRelayOfAnAddedRegionRefusesAnUpdateWhileItReachesNoSpine` fails with the reverted change.
  `TestRebuiltRelayRefusesAnUpdateThatCannotReachItsOlderPortals` guards any later fix.
