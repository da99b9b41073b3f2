# A disk from before a loss of data overruled the group

- **Found by** an independent tester of the registry (a model).
- **Symptom.** One restored disk replaced the two current ones, and a displaced device rang.
- **Cause.** Terms, indexes and recovery counts start again with three empty disks, and nothing told the two histories apart.
- **Fix.** Empty members agree on a history ID before Raft starts, and each frame carries it in an optional field. A majority alone would let two old
  disks win, so the ID starts with a time, and only an earlier history counts as an empty disk.
- **Cost and limits.** 29 bytes in each frame between members. All histories that began before storage format 4 have ID zero, and cannot be told apart.
- **Tests.** `TestDiskFromBeforeALossOfDataIsRefused`, `TestTwoDisksFromBeforeALossOfDataDoNotOverruleTheThird`.
