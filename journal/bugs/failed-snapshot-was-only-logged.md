# Only the log showed that a spine could not save its takeovers

- **Found by** an independent tester of the operators' tools (a model).
- **Symptom.** A spine with a full disk was healthy in `mist status` and in the alerts, although a restart would have lost its record of takeovers.
- **Cause.** The writer logged a failure and dropped the snapshot, so the file also stayed outdated until the next change.
- **Fix.** The writer repeats a failed write every 5 s. A write that fails or blocks is a problem in `mist status`, and fires `MistSnapshotFails`. The same holds for the file of a router's key time.
- **Cost.** The unwritten snapshot stays in memory.
- **Tests.** `TestFailedSnapshotIsWrittenAfterTheRepair`, `TestStatusNamesASpineThatCannotSaveItsSnapshot`.
