# SetRegion on a suspended phone kept the saved route

**Found by.** An independent tester of the SDK (a model).

**Symptom.** `SetRegion` with an unchanged name did not act like `ReportNetworkChange`: the next wake contacted the saved region
without a search.

**Cause.** Only a changed name invalidated the route, through the digest of the network.

**Fix.** `SetRegion` discards the route.

**Cost.** None.

**Tests.** `TestSetRegionWhileSuspendedDiscardsTheSavedRoute` in `client`.
