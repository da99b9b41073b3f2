# A region that was rebuilt during a cut refused updates

- **Found by** an independent tester of the SDK and the operators' tools (a model). It was a regression of [the fix for added routers](added-router-still-swallowed-updates.md).
- **Symptom.** All routers of a region with a home got new keys during a cut. Each then refused a topology update, and asked for an older router, of which the region had none.
- **Cause.** A new router took every missing link for one that the older routers refuse.
- **Fix.** A new relay of a region with a home accepts the update if its latest dial of every global spine has failed without a rejection, and every older neighbor in the region is connected.
  The update then spreads as far as one at an older router would during that cut. A spine that runs and lacks the relay's key rejects the dial, so without a cut the relay still refuses.
- **Rejected.** Comparing a router's age only with that of its own region would let an added region accept an update that never reaches the core. Other levels get no exception, because an older router below them does not dial them, which looks like a cut.
- **Cost.** The update must go to a relay, as the refusal says. A firewall between an added region and the whole core counts as a cut. As after any new key, the core needs its own submission.
- **Tests.** `TestRegionThatWasRebuiltDuringACutAcceptsAnUpdate`, `TestRebuiltRelayRefusesAnUpdateThatCannotReachItsOlderPortals`.
