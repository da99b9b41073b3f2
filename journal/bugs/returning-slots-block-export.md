# Slots that waited for their return kept other slots unserved

- **Found by** an independent tester of the lighthouses' fixes (a model).
- **Symptom.** After five moves among three groups and a loss of all their disks, the groups served 2,261 of 4,096 slots for 159 s.
- **Cause.** A source [keeps a slot that will return](recovery-erases-returned-slots.md) as released, so the slot stayed in the move's only export after the target's confirmation. The other released slots waited for that return, which a recent loss delays for minutes.
- **Fix.** The source's leader records such confirmations, and exports only the other slots. A new leader learns them from its first query. A target that queries the move again has lost its data, so its slots are exported again.
- **Options.** A committed state for these slots would change the stored records, and could not be undone for a target that loses its data.
- **Cost.** A leader holds at most one map entry for each slot. No message or stored record changes.
- **Tests.** `TestReturningSlotsDelayNoReleasedSlotAfterALossOfAllGroups`, `TestReturningSlotIsExportedAgainIfItsTargetLosesAllDisksAfterTheConfirmation`.
