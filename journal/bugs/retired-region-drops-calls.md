# A retired region ended its phones' calls without telling the peers

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A phone with `Options.Region` went offline when that region retired. Its call ended with `power_off`, and the peer stayed connected.

**Cause.** The phone noticed only at its next search, when it had left its portals.

**First attempt.** It hung up as soon as its directory lacked the region. The call still ended, and the phone left without a confirmation. A tester of that change (a model)
saw 5 of 32 peers stay connected at 15% loss, and 2 of 16 over WebSocket.

**Fix.** The phone keeps the region's entry from its previous directory, and stays at those portals until its last call has ended. It registers again when all
other phones do, so that a lighthouse cannot tell it from them. It then starts a new tenure if an end is unconfirmed, and goes offline. `SetRegion` moves the call.

**Cost.** Once the operator stops those portals, the call continues without signaling, and no hang-up can pass until the user chooses another region. Only a portal that the
user has excluded could carry it.

**Open.** A developer (a model) reproduced that with real routers: `TestHangupArrivesAfterThePortalsOfARetiredRegionHaveStopped` is expected to fail.
The peer's call did end after `SetRegion` and `Resume`. No safe fix is known. Another region would learn the phone's address. The peer sees only silence, as in an outage,
so a timeout there would drop live calls, as did the hang-up at the retirement.

**Check.** A second developer (a model) could not refute that. After the stop, no packet of the phone reaches a router, so the peer's state is the same whether or not the
user has hung up. A hang-up at the last portal's drain, or a notice that the region is gone, would end calls whose media still flows. Only the application sees the media stop.

**Tests.** `retired_region_test.go` in `client`. Its two tests of the hang-up replace the one that expected the call to end at the retirement.
