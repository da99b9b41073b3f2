# A compaction removed segments before their replacement was durable

- **Found by** an independent tester of the registry (a model), by reading. It was reproduced in a model of a power cut, not on a file system.
- **Symptom.** On a file system that reorders changes of a directory, a power cut could leave a log that is refused or has lost records.
- **Cause.** `TruncateFront` of tidwall/wal renames and removes files with no sync of the directory.
- **Fix.** `storage.Disk` writes the new first segment, syncs the directory, removes the old segments, syncs again and reopens the log.
- **Cost.** A compaction takes three fsyncs instead of two, and reads up to two segments. A leader waits one more commit latency before it takes its disk for stalled.
- **Test.** `TestPowerCutDuringACompactionKeepsAllOrTheRemainingRecords` opens every subset of the changes between two syncs.
