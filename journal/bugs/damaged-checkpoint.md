# A member served from an incomplete checkpoint

- **Found by** independent testers of the registry and of field failures (models).
- **Symptom.** After one flipped bit or the loss of its newest file, a member reported ready with 3 of 24 bindings, and a superseded device rang.
- **Cause.** A checkpoint had no end record, so damage to its last chunks passed as a torn write.
- **Fix.** Storage format 4 ends each checkpoint with a record that is durable before the compaction. A log without it is refused.
  In earlier formats a partial chunk marks the end. A member without one compares its table with its peers', and is rebuilt unless one confirms it.
- **Failed attempt.** A first version rebuilt it whenever a peer had a verified table. A kill during the conversion then left two members rebuilding.
- **Cost.** Earlier releases cannot open format 4. At its first start after the upgrade, a member may copy the table needlessly.
- **Open.** In the earlier formats, damage stays undetected if it is in the group's only copy, if an earlier release has since written a
  checkpoint of the incomplete table, or if the log ends after the partial chunk of an unfinished snapshot. The comparison counts rows, so the
  rows of slots that have just moved away can also hide it. `TestIncompleteTableThatAnEarlierReleaseHasCheckpointedIsCompleted` is expected to fail.
  For the only copy no fix exists: a log that is cut after a full chunk equals the intact log of a smaller table.
- **Second failed attempt.** Every compacted log of an earlier format counted as unverified, which completed that table. But the first member of each upgrade then discarded an
  intact log, and the loss of one other disk at that time left the group without a quorum (`TestGroupSurvivesTheLossOfADiskJustAfterAnUpgrade`).
- **Tests.** `TestTruncatedLogIsRefusedOrCompleted`, `TestLogWithMissingFilesIsRefusedOrCompleted`, `TestDamagedFileIsRefusedOrHoldsItsCheckpoint`,
  `TestRollingUpgradeOfLighthousesFrom569f4cb`.
- **Third fix.** All three members now upgrade together, and the higher version of a row wins. A member whose table descends from those formats therefore detects nothing: it merges the committed rows of its peers before it joins, including
  those of entries that it has applied and they have not. That replaces the comparison of counts and the discarding of logs, and the test passes with a different chunk missing at each member. Digests were not built, because a mismatch needs the same transfer.
  It costs one copy of each peer's table. A row that no disk has is restored by its phone.
