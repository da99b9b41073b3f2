# A retired region ended its phones' calls without telling the peers

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A phone with `Options.Region` went offline when that region retired. Its call ended with `power_off`, and the peer stayed connected.

**Cause.** The phone noticed only at its next search, when it had left its portals.

**Fix.** It hangs up, as `Close` does, as soon as its directory lacks the region.

**Cost.** The call still ends. Moving it would contact a region that the user has excluded. Staying at the old portals was not tried: the directory no longer
has the region's key for a registration, and the operator stops them after 2 minutes. The peer is not told if every HANGUP is lost before the phone leaves.
A tester of this fix (a model) saw that for 5 of 32 peers at 15% loss, and for 2 of 16 over WebSocket. Waiting for the confirmation has not been tried.

**Test.** `TestPhoneHangsUpWhenItsChosenRegionRetires` in `client`. `TestCallSurvivesTheRetirementOfAChosenRegion` is expected to fail.
