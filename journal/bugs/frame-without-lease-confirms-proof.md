# The acknowledgment of a frame without a lease confirmed a lost proof

- **Found by** an independent tester of wakes (a model), as a regression of [an earlier fix](short-wake-keeps-predecessor.md).
- **Symptom.** After an uplink outage of 1.3 s in the wake of a killed phone, one attachment expired while the phone relied on it. A reset showed that 2 to 6 s later. It happened in 7 of 20 wakes with the worst timing.
- **Cause.** The phone assumed that every frame and keepalive of an unproven attachment has a lease. One that leaves while the proof is deferred has none, nor do a frame's copies.
  If the first lease was then lost, the acknowledgment of that older packet confirmed the proof, and no lease followed.
- **Fix.** The attachment records whether its unacknowledged frames or its keepalive exchange include such a packet. Their acknowledgment then confirms nothing, so a later packet or the exchange at 4 s proves the attachment.
  The time of the first lease is unchanged.
- **Cost.** Such a wake can send one more keepalive to each portal.
- **Tests.** `TestReplyToAPacketWithoutALeaseConfirmsNoProof`.
