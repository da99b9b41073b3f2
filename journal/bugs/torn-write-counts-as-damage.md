# A member's bytes made a torn write count as damage

- **Found by** an independent tester who checked the clients' requests against the promises (a model).
- **Symptom.** A member chose a version and a device ID that spelled the header of a later write. A follower whose write of that row was torn refused to start.
- **Cause.** The search for a later write covered the contents of the torn records.
- **Fix.** The search skips the records of the torn write by their lengths. It distrusts a length if the record's checksum fits a shorter part.
- **Options.** Verifying the checksum of a match is not enough, because a member can compute one.
- **What remains.** If a loss of power keeps a later sector of a write and not its header, those contents are still searched. The member then refuses to start, and rejoins with an empty disk.
- **Test.** `TestTornWriteIsDiscardedAlthoughItsRecordsHoldAnEnvelope`.
