# The times of a lighthouse's files dated a missed call

- **Found by** an independent tester of privacy (a model).
- **Symptom.** In a quiet group, the birth time of the log's file was 32.0 s after the last missed call, whose record has only the minute.
- **Cause.** A checkpoint, which creates that file, started a fixed time after the first change.
- **Fix.** Checkpoints start at multiples of their period, as a spine's snapshots do. Until then the modification time still dates the last write, which no process can prevent, because the inode's change time does too.
- **Cost.** A quiet group writes its checkpoint up to one period earlier. The highest rate of checkpoints is unchanged.
- **Test.** `TestTimeOfACheckpointDoesNotDateTheChangeBeforeIt`.
