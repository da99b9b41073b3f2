# The access link repeated a takeover after Login had failed

**Found by.** Independent testers of the fixes (models).

**Symptom.** `Login` timed out while the access link dropped its request. If the link recovered within 5 s, the holder went
offline.

**Cause.** Cancelling the takeover discarded the request, but its frames stayed in the attachments' retransmission queues. After
the first fix, TCP still retransmitted those of a WebSocket.

**Fix.** The phone discards those frames, also after a logout has replaced the takeover, and resets its WebSockets with
`SO_LINGER` 0. Bytes that a browser or a proxy holds cannot be withdrawn; their deadline bounds them.

**Not a bug.** A request that has left the device may commit after `Login` has failed, as that method documents. The phone cannot tell
it from a commit whose reply is late, and a withdrawal would wait behind it in the same proxy. Returning only after its deadline would
ignore the context for 10 s. The phone stays `logging_in` until it knows the result, exactly one device ends up online, and a later
`Login` is not undone: see `TestProxyCannotDelayACancelledTakeoverBeyondItsDeadline` and
`TestDelayedTakeoverDoesNotUndoALaterLoginOfTheHolder` in `scenario`.

**Cost.** A failed `Login` on a WebSocket opens new connections.

**Tests.** `TestAccessLinkDoesNotRepeatACancelledTakeover` in `phone`, and `TestTCPDoesNotDeliverTheTakeoverOfAFailedLogin` in
`client`.
