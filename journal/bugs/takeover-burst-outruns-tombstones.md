# A burst of takeovers was acknowledged before its tombstones had left

- **Found by** an independent tester of the lighthouses' state (a model).
- **Symptom.** 500 takeovers were acknowledged, and the group lost all disks a second later. About 360 displaced devices resumed and rang.
- **Cause.** The acknowledgment [waited a fixed 1.3 s](acknowledgment-precedes-tombstone.md), but only 64 records left in a second.
- **Fix.** A spine confirms each batch, and the leader acknowledges nothing of an identity while its displacement is unconfirmed. Every member queues the record, so a new leader waits too.
  A batch has up to 256 records. It is sent four times, and the wait then ends, so silent spines stop no login.
- **Options.** An acknowledgment at the moment of the confirmation would show that spine the region of the takeover. The leader therefore keeps the 1.3 s, and checks again at that interval.
- **Cost.** A takeover takes about 4 s longer while no spine confirms, which includes spines of earlier releases. Upgrade the spines first.
- **Tests.** `TestBurstOfTakeoversIsAcknowledgedAfterItsTombstones`, `TestTakeoverWaitsForASpineButNotWithoutBound`, `TestDeliveryLastsUntilASpineHasTheRecord`.
