# A restart of the whole group lost a tombstone that had not left yet

- **Found by** the author of the table of a lighthouse's state in the manual (a model), by reading.
- **Symptom.** All members restarted within a second of a takeover's commit, and then acknowledged it. After a later loss of all disks the displaced device rang.
- **Cause.** Tombstones are only in a member's memory, and the replay of its log built none for the entries that it had applied before.
- **Fix.** The replay lists the changes of device since the last checkpoint. The member builds and sends their tombstones at its first lease, before it acknowledges anything.
- **What remains.** A tombstone is lost if all three members complete a checkpoint and restart before any spine has it.
- **Test.** `TestTombstoneOutlastsARestartOfItsGroupBeforeItsDelivery`.
