# A move from a 569f4cb group to an upgraded group never started

- **Found by** an independent tester of the registry (a model).
- **Symptom.** No slot moved until the source's leader was upgraded.
- **Cause.** The [fix for cut links](move-stalls-on-cut-link.md) changed a field from spines to spine groups. The target compared its groups with the source's spines.
- **Fix.** The field counts spines again, and an optional field counts groups. Without that one, the target compares spines.
- **Tests.** `TestTargetComparesSpinesWithASourceThatCountsNoGroups`, `TestMoveEndsWhileTheTargetLeaderLacksOneSpine`.
