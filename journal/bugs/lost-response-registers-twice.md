# A failed portal and one lost response made a wake register twice

- **Found by** the developer of [an earlier fix](wake-at-lost-portal-shows-region.md) (a model), in the simulation.
- **Symptom.** A lighthouse had two rows for that wake, which was more frequent in the region of the failed portal.
- **Cause.** The phone replaced both portals after 250 ms. Its new request met a conflict with the first one, which had committed, and the phone repeated it.
- **Fix.** At that conflict the phone leaves the new portals, and repeats the first handshakes with the first request. It does not if a response to those has arrived late, because a slow radio and an overloaded portal would then cost two more handshakes.
- **Result.** With one of four portals down and each wake's first response lost, a real lighthouse's disk had two rows for 0 of that region's 30 phones, and had for 16.
- **Rejected.** A retry of the first portals before the switch would delay every wake that draws two failed portals.
- **Cost.** That wake has two more handshakes and two detaches, and one commit less. Both take one round trip.
  If the first portals stay silent, [the ring is later](silent-first-portals-delay-ring.md).
- **Left open.** After a second switch of portals, a conflict does not show which request has committed.
- **Tests.** Those of `abandoned_request_test.go`.
