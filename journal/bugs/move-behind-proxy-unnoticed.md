# A phone on UDP did not notice a move to a network that routes only to its proxy

**Found by** an independent tester of the SDK (a model).

**Symptom.** It showed `online`, and calls rang after 16 to 33 s.

**Cause.** A lost route is no network change, and the route to the proxy was watched only after a TCP connection.

**Fix.** After losing all routes to its portals, the phone checks its source address toward the proxy. A new one is a network change. The calls ring after 3 s.

**Cost.** During such an outage a phone with `HTTPS_PROXY` resolves the proxy's name every 2 s. A proxy on the phone itself shows no move.

**Test.** `TestMoveToANetworkThatRoutesOnlyToTheProxyIsNetworkChange` in `transport`.
