# A displaced device rings after a loss of all disks (open)

Found by a review of the journal and the documents (a model).

**Symptom.** It restores its binding, and rings until the holder registers.

**Cause.** Only the holder still knows of the takeover.

**Fix.** None has been tried. The group cannot tell the displaced device from a holder; refusing both would make every user log in again.

**Cost and limits.** There is no bound while the holder sleeps.

**Tests.** `TestDisplacedDeviceStaysDisplacedAfterDataLoss`, expected to fail.
