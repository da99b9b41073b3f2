# A WebSocket outlasted a brief attachment by 30 s

- **Found by** an independent tester of the operators' tools and of seized routers (a model).
- **Symptom.** A portal kept a socket with a callee's IP address for 30 s after the call, which broke P4. The phone had woken over WebSocket, and then returned to UDP, or suspended and lost its FIN.
- **Cause.** A portal asked every 4 s which connections had attachments, and closed those that had lost theirs. An attachment between two such checks was never seen, so its connection got the 30 s that were meant for a phone which obeys a `retry_after`.
- **Fix.** The check runs every second. A connection without an attachment gets the 8 s of an unproven attachment. Only a `retry_after` extends them, or an HTTP upgrade that has not finished.
  A phone also closes its connections once UDP has passed its trial, which is up to 3 s sooner.
- **Cost.** A portal with WebSockets visits its attachments every second. A phone whose search is silent on a connection for 8 s must open another.
- **Tests.** `TestWebSocketOfABriefAttachmentEndsLikeAnUnprovenOne`, `TestWebSocketEndsInTheSweepAfterItsAttachment`, `TestWebSocketOutlastsTheDelayOfADeferredHandshake`, `TestPhoneClosesItsWebSocketsAfterItsReturnToUDP`.
