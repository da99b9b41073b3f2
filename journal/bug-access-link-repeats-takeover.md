# The access link repeated a takeover after Login had failed

**Found by.** Independent testers of the fixes (models).

**Symptom.** `Login` timed out while the access link dropped its request. If the link recovered within 5 s, the holder went
offline.

**Cause.** Cancelling the takeover discarded the request, but its frames stayed in the attachments' retransmission queues. After
the first fix, TCP still retransmitted those of a WebSocket.

**Fix.** The phone discards those frames, also after a logout has replaced the takeover, and resets its WebSockets with
`SO_LINGER` 0. Bytes that a browser or a proxy holds cannot be withdrawn; their deadline bounds them.

**Cost.** A failed `Login` on a WebSocket opens new connections.

**Tests.** `TestAccessLinkDoesNotRepeatACancelledTakeover` in `phone`, and `TestTCPDoesNotDeliverTheTakeoverOfAFailedLogin` in
`client`.
