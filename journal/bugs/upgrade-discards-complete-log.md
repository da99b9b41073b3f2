# An upgraded member discarded a complete log beside an empty disk

- **Found by** an independent tester of the registry (a model).
- **Symptom.** An upgraded member, one of 569f4cb and one with an empty disk started together, and waited for a forced recovery although two disks were current.
- **Cause.** The upgraded member [could not verify](damaged-checkpoint.md) its checkpoint, and discarded its log. That made two rebuilding members.
- **Fix.** It now keeps its log and stays out of Raft until the other two have rebuilt the third, and only then copies the table.
  If its log is the longest, they cannot do that. It then joins with its table, unless a peer's row count shows that to be incomplete, or the third member has only discarded its own log.
- **Rejected.** Trusting the table whenever another member is rebuilding. A member that is rebuilt needlessly would make a damaged one serve.
- **Limit.** Damage to a checkpoint of formats 1 to 3 stays undetected if its log is the longest, a second disk is empty, and the third member runs 569f4cb or has no more rows.
- **Tests.** `TestUnverifiedMemberDoesNotStopAGroupWithAnEmptyDisk`, `TestTruncatedLogIsCompletedBesideAnEmptyDisk`.
