# With SDES, a callback's member did not hear the operator

- **Found by** an independent tester of the SIP gateway's fixes (a model).
- **Symptom.** baresip answered a hotline's callback with SRTP, and could decrypt none of the operator's packets.
- **Cause.** The gateway's hold answer repeated the softphone's own key, which RFC 4568 forbids. baresip ignores every key after the first.
- **Fix.** For an offer with a key, the ACK waits up to 24 s for the operator's answer, and carries it. A later operator follows a hold without a key, by a re-INVITE.
- **Options tried.** A random key in the hold conforms, but baresip would keep it too. Rejecting the streams makes a softphone hang up. The gateway does not decrypt media, so it cannot keep a key of its own.
- **Cost.** A hold without a key departs from RFC 4568, so a strict softphone may hang up if its operator needs over 24 s. Only baresip was tried. A strict softphone also delays its own BYE until the ACK.
- **Test.** `TestCallbackGivesTheSoftphoneOnlyTheOperatorsKey`.
