# The access link repeated a takeover after Login had failed

**Found by.** An independent tester of the fixes (a model).

**Symptom.** `Login` timed out while the access link dropped its request. If the link recovered within 5 s, the holder went
offline.

**Cause.** Cancelling the takeover discarded the request, but its frames stayed in the attachments' retransmission queues.

**Fix.** It discards those frames too, also after a logout has replaced the takeover.

**Cost.** None. Bytes that a WebSocket's kernel has accepted cannot be withdrawn; their deadline bounds them.

**Tests.** `TestAccessLinkDoesNotRepeatACancelledTakeover` in `phone`.
