# A disk from before a loss of data overruled the group

- **Found by** an independent tester of the registry (a model).
- **Symptom.** One restored disk replaced the two current ones, and a displaced device rang.
- **Cause.** Terms, indexes and recovery counts start again with three empty disks, and nothing told the two histories apart.
- **Fix.** Empty members agree on a history ID before Raft starts, and each frame carries it in an optional field. A majority alone would let two old
  disks win, so the ID starts with a time, and only an earlier history counts as an empty disk.
- **Cost.** 29 bytes in each frame between members.
- **Open.** All histories that began before storage format 4 have ID zero, and are not told apart. `TestDiskFromBeforeALossOfDataIsRefusedIfNeitherHistoryHasAnID` is expected to fail.
- **Failed attempt.** A member with ID zero exited if it had applied more entries than either peer's log held. That refused the old disk. It also refused the only current
  disk beside a lagging and a restored one, with advice to erase it (`TestCurrentDiskWithoutAHistoryIDOverrulesALaggingAndARestoredOne`).
  A comparison of the members' rows could tell more histories apart. It needs a new exchange before Raft starts, and was not built.
- **Tests.** `TestDiskFromBeforeALossOfDataIsRefused`, `TestTwoDisksFromBeforeALossOfDataDoNotOverruleTheThird`.
- **Second fix.** A group with ID zero moves its terms into the range of a new ID. Once all three logs end in such a term, the leader saves that ID, and the followers adopt it [as after a return to 569f4cb](second-upgrade-refuses-data.md).
  The ID has no random bits, so two leaders choose the same. Every disk from before the upgrade is then refused, also one of the same history, and must be emptied
  (`TestDiskFromBeforeALossOfDataIsRefusedIfNeitherHistoryHadAnID`).
- **Limit,** by a model's argument that another has [tried to refute](../known-issues-review.md#second-review). A disk that is restored before that has no mark. If its log is the longest and it lacks rows of its peers, so does a current disk with a [damaged checkpoint](damaged-checkpoint.md), which must
  not be erased. Terms, indexes and versions of those releases all start again after a loss, so none of them orders the two. The merge of the tables keeps the current history's rows, unless the old disk has a higher version of the same identity.
