# A member served from an incomplete checkpoint

Found by an independent tester of the registry (a model).

**Symptom.** After one flipped bit or the loss of its newest file, a member reported ready with 3 of 24 bindings, and a superseded device rang.

**Cause.** A checkpoint had no end record, so damage to its last chunks passed as a torn write.

**Fix.** Storage format 4 ends each checkpoint with a record that is durable before the compaction. A log without it is refused.
In earlier formats a partial chunk marks the end. A member without one compares its table with its peers', and is rebuilt unless one confirms it.
A first version rebuilt it whenever a peer had a verified table. A kill during the conversion then left two members rebuilding.

**Cost and limits.** Earlier releases cannot open format 4. Two cases in the earlier formats stay undetected: damage to the group's only copy,
and a checkpoint that is cut after the partial chunk of an unfinished snapshot.

**Tests.** `TestTruncatedLogIsRefusedOrCompleted`, `TestDamagedFileIsRefusedOrHoldsItsCheckpoint`.
