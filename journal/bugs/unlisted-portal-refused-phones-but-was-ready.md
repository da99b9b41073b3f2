# An unlisted portal that refused every phone was ready

- **Found by** an independent tester of the operators' tools (a model).
- **Symptom.** Without `websocket-portal.conf`, an unlisted portal refused WebSockets, its only transport. `/readyz` returned 200, and `MistUnlistedSetDown` did not fire.
- **Cause.** Readiness covered the portal's certificate, but not its policy for WebSockets whose traces it cannot erase.
- **Fix.** Such a portal is not ready, with the cause `websockets_refused`.
- **Cost.** None.
- **Tests.** `TestUnlistedPortalThatRefusesWebSocketsIsNotReady`, `TestWebSocketThatWouldKeepTracesNeedsTheOperatorsChoice`.
