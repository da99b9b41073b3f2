# A phone behind a proxy missed a new source address

**Found by.** An independent tester of the fixes (a model).

**Symptom.** On a network whose only route led to the proxy, a call rang 53 s after a change of address.

**Cause.** The phone watched only its source address toward a portal, to which there was no route.

**Fix.** It also watches the destination of its first TCP connection.

**Cost.** One more route lookup for each packet of a phone that has opened a WebSocket.

**Tests.** `TestNewSourceAddressTowardAProxyIsNetworkChange` in `transport`.
