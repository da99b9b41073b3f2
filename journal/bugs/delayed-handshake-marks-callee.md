# A delayed handshake, or a kill during a wake, left an attachment that showed the callee

- **Found by** an independent reviewer of the portals' leaks (a model).
- **Symptom.** A radio that needed 2 s to start, or one lost packet at a round trip of 1.5 s, left an unused attachment with the callee's address for over 10 s after the call.
  A phone that was killed before its wake had committed left one for up to 164 s, beside those of its next wake.
- **Cause.** Only the initial lease ended an abandoned handshake, and that starts at the arrival. The profile named a wake's attachments only from the commit on, although a lease could precede that.
- **Fix.** After its commit the phone ends each abandoned handshake by one packet. That has the preimage of the attachment's ID, so it needs no response and the portal stores nothing more.
  The phone saves its record at the first lease of an attachment that the record does not name.
- **Cost.** One packet of 10 bytes for each abandoned handshake, which a portal of 8bd45e4d counts as malformed. A wake writes its profile once or twice more if it sends a lease before its commit, as on a slow link.
  If that wake then ends without a commit, the next one starts a new tenure.
- **What remains.** The packet was sent once, and a suspension on a fast link saved no predecessor. [A later fix](lost-packets-leave-attachments.md) covers both.
- **Tests.** `TestHandshakeThatASlowRadioDelaysExpiresWithinTheTraceOfItsCall`, `TestHandshakeWhoseResponseIsLostOnASlowLinkExpiresWithinTheTraceOfItsCall`, `TestAbandonNeedsThePreimageTheAddressAndAShortLease`,
  `TestRoamSendsNoAbandonToThePreviousPortals`, `TestWakeAfterAKillBeforeTheCommitLeavesOnlyItsOwnAttachments`.
