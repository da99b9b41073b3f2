# Slow disks made a group refuse calls

- **Found by** an independent tester of the system's limits (a model).
- **Symptom.** With fsyncs of 400 ms, a group refused 35 to 46% of 400 calls a second as `inbox_backlog` or `registry_backlog`, on idle CPUs. The others rang after a median of 4 s.
- **Cause.** A commit waited for up to seven fsyncs: each MiB started a segment, which cost two more, and a compaction ran on the same goroutine. Four proposals also filled the pipeline within 100 ms, so the
  backlog of 256 KiB had to hold all the other changes of a commit latency.
- **Fix.** `storage.Disk` appends with one fsync. It syncs the directory beside the first write of a segment, and compacts closed segments on another goroutine. The pipeline holds 128 entries or 2 MiB.
  [registry-slow-disks.md](../registry-slow-disks.md#one-fsync-for-each-commit) has the options and each change's gain.
- **Cost.** A start and a compaction copy up to about 4 MiB in place of 1 MiB. A group whose commits take over 100 ms now proposes 40 times a second, as a faster one does. The files' format is unchanged.
- **Tests.** `TestSlowDisksCauseNoRefusalBelowTheDesignLoad` and `TestWritesContinueDuringACompaction`. The second also opens every directory that a power cut could leave.
