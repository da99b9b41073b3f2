# Open: displaced device restores itself

- **Found by** a review of the journal and the documents (a model).
- **Trigger.** A group loses all disks.
- **Symptom.** A displaced device rings until the holder returns.
- **Cause, by reading.** Nothing outside the group records the displacement.
- **Fix.** None yet.
- **Test.** `TestDisplacedDeviceStaysDisplacedAfterDataLoss`, which is expected to fail.
