# The SIP gateway rang a softphone for a call that had ended

- **Found by** an independent tester of the SDK and the gateways (a model). The second case was found by reading the code.
- **Symptom.** A UDP softphone that restarted within 32 s of a cancelled call got its report, and then its INVITE. If the gateway had missed the CANCEL in an outage, a softphone that returned rang too.
- **Cause.** An abandoned INVITE without a response kept its retransmissions. A call whose ring was deferred lasted until the caller's timeout, however long the caller had been silent.
- **Fix.** The retransmissions stop with the call. Nothing then repeats a lost 180, so the CANCEL follows after 500 ms even without a provisional response. A deferred ring [cannot start](short-outage-ends-deferred-ring.md) more than 8 s after the latest delivery of its invite.
- **Cost.** That CANCEL departs from RFC 3261, 9.1, whose purpose is that it cannot overtake the INVITE.
  A softphone that only stalls still reads the INVITE from its socket later, directly followed by the CANCEL.
- **Tests.** `TestInviteIsNotRetransmittedAfterTheReportOfItsCall`, `TestSoftphoneWhoseRingingResponseIsLostGetsCancel`, `TestDeferredRingLastsOnlyWhileItsCallerTransmits`.
