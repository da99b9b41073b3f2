# Monitoring missed a portal that refused every WebSocket

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Portals ran without `websocket-portal.conf`. A phone without UDP stayed `unreachable`, while `mist status` and `mist probe` exited with 0.

**Cause.** Both checked only a portal's UDP addresses. A blocked TCP port and an expired `websocket_tls` certificate were as invisible.

**Fix.** Both open a WebSocket at each `websocket_url`, and check the expiry of its certificate. The alert is `MistPortalWebSocketFails`.
A field in the router's own status was considered, but would miss firewalls and proxies. `/readyz` is unchanged: a portal that is
not ready ignores the probes of phones, so a failed fallback would also cut off all phones that use UDP.

**Limit.** A public portal resets a SYN from a private address on purpose. A checking host with a private address therefore ignores such a reset,
also that of a firewall or of a closed port. It still reports missing capabilities, which close the connection later, and dropped packets.

**Cost.** One TLS handshake for each portal and check. A silent portal delays a check by 10 s instead of 4 s.

**Tests.** `TestStatusAndProbeNameAPortalThatRefusesWebSockets` in `test/operations`, and `websocket_test.go` in `internal/app/reachability`.
