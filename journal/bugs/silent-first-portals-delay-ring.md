# The return to a wake's first portals delayed the ring if they stayed silent

- **Found by** an independent tester (a model), on real routers. It came with [that return](lost-response-registers-twice.md), and no release had it.
- **Symptom.** If the first request committed and nothing arrived from its two portals, the ringback took 2.4 to 3.0 s at a round trip of 300 ms, instead of 1.3 to 1.7 s.
- **Cause.** The repeated handshakes had the timeout of a second try. The phone then drew a third pair of portals, and met the same conflict again, because it had discarded the version in the reply.
- **Fix.** The phone keeps that version, waits 1.5 round trips and at least 250 ms, and then registers through the portals that have answered.
- **Rejected.** Without the return, a failed portal and one lost response show a lighthouse the phone's region. A retry of the first portals at every switch would add two handshakes to each wake with a slow radio.
- **Cost.** Such a wake still rings one timeout later than without the return, because it cannot tell a silent portal from a lost response sooner. A response that is slower than that timeout causes a second registration.
- **Tests.** `TestWakeRingsInTimeIfOnlyTheUplinkToItsFirstPortalsWorks`.
