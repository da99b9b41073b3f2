# A softphone rang twice after an outage of the gateway

- **Found by** an independent tester of the SIP gateway's fixes (a model). It was a regression of [the fix for short outages](short-outage-ends-deferred-ring.md). The other paths to a second ring were found by reading the code.
- **Symptom.** A softphone sent 100, and rang during the gateway's outage of 9 s. It then got a CANCEL and a second INVITE, and rang again. After a shorter outage it rang once, but the caller had no ringback.
- **Cause.** The gateway took the absence of a 180 for proof that a softphone had not rung. It did so after it had cancelled the INVITE of a silent caller, when a softphone moved before or after a failure response,
  and when it retransmitted an INVITE whose transaction the softphone could have discarded. It requested a lost 180 again only if the softphone also ignored OPTIONS.
- **Fix.** A caller's silence before the first ring ends the call. A softphone gets another INVITE only after a 404 or its restart, which a new Call-ID in its REGISTER shows.
  An INVITE is retransmitted only within 32 s of its first transmission, a provisional response or that restart. Within that time, each probe retransmits it until a 180 arrives.
- **Options tried.** A retransmission before the CANCEL is lost in the same outage. Waiting for its response was rejected, because the ring can start between that response and the CANCEL.
  Only pausing an INVITE without a response leaves it at a proxy whose 100 was lost, which could ring for an ended call.
- **Cost.** A short outage before the ring can end the call, and a softphone that returns after 32 s without a restart does not ring. Both are [known issues](../../docs/known-issues.md#the-sip-gateway).
  A restarted softphone that refuses its old contact with another status than 404 does not ring. One that restarts during its ring still rings again for a waiting caller.
- **Tests.** `TestSoftphoneGetsNoSecondInviteAfterItsCallersSilence`, `TestInviteWithoutAResponseIsCancelledWhenItsCallerIsSilent`, `TestInviteIsNotRetransmittedAfterTheTransactionTimeout`,
  `TestSoftphoneThatMovesAfterItsFailureGetsNoSecondInvite`, `TestSoftphoneThatFailsAfterItsMoveGetsNoSecondInvite`, `TestRingingResponseThatIsLostAfterA100IsRequestedAgain`.
