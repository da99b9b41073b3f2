# A spine that missed an update dropped the frames for an added region

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** A spine with a full disk stayed ready. Some logins in a region that was added since failed, and some calls rang late. A relay did the same to added portals.
- **Cause.** A router took a detour only to a destination in its own view.
- **Fix.** A downward frame for an unknown destination goes to a sibling that reaches it. That sibling must have every update of this router, so that no frame reaches a revoked portal.
- **Options.** Making such a router unready would take a whole level out of service if all its disks are full.
- **Cost.** One more hop for those frames. The stale spine has no gate for that region's uplink, so it passes its share of new calls unchecked.
- **Tests.** `TestSpineThatCannotStoreAnUpdateLosesNoFrameForAnAddedRegion`, `TestUnknownDestinationIsReachedOnlyThroughASiblingWithEveryUpdate`.
