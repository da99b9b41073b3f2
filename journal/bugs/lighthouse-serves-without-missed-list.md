# A lighthouse served without a revocation that only a list had

- **Found by** an independent tester of the operator's tools (a model), with real routers.
- **Symptom.** A lighthouse that was down during the submission of a list was ready during its download, about 2 s for 500,000 entries, and calls to revoked members
  connected. After `authority recover` with a list, a lighthouse without any list was ready too.
- **Cause.** A lighthouse took the required list only from its topology, which `publish-revocations` does not change. A merge did not count its entries as omitted from the topology.
- **Fix.** A lighthouse that has started, or has lost its lease and its links to both other members, first takes the announcements of the connected lighthouses. It admits no registration,
  call or enrollment while one names a newer list. The wait ends after 3 s for a silent neighbor, after 15 s without progress of a download, and after 3 minutes in all, so a false
  announcement only delays it. A merge that adds entries counts them, and moves the repeated ones to the list, because a list with the topology's first revocation must have all omitted ones.
- **Cost.** A returning lighthouse is unready for a round trip, or for the download. After a merge, lighthouses need the next list before the next topology, and `publish` says so.
- **Limit.** A lighthouse that stays in its group keeps serving while it downloads a new list, also if the whole group was cut off. Otherwise each list would interrupt every group.
  Members that are paused together [do so too](paused-lighthouses-serve-without-list.md).
- **Tests.** `TestReturningLighthouseIsNotReadyWithoutTheListThatItHasMissed` (real routers), `TestReturningLighthouseServesOnlyWithTheListThatItHasMissed` and
  `TestTopologyAfterAMergeNeedsAListWithTheMergedRevocations` fail without the fix. `TestNeighborCannotKeepAReturningLighthouseOutOfService` checks the timeouts.

[Revocation rows](../revocation-rows.md) have since replaced the mechanism that this entry describes.
