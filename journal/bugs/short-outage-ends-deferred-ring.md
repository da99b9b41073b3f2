# An outage of 7 to 9 s ended a call that had not rung yet

- **Found by** an independent tester of the SIP gateway's fixes (a model). It was a regression of [the fix for stale rings](sip-invite-outlasts-its-call.md).
- **Symptom.** A proxy needed 16 s to wake its softphone. After the caller's outage of 8 s the softphone had a missed call, while the caller still waited.
- **Cause.** One timeout of 8 s both prevented a stale ring and ended the call.
- **Fix.** After 8 s the phone only reports the caller as silent, and it ends the call after 17 s. Meanwhile `ConfirmRinging` ends the call, and the gateway transmits no INVITE.
  It cancels one that a proxy holds. When the caller returns, it resumes the others, and replaces each that has got a 487 without a ring.
- **Options tried.** A longer timeout alone would let a proxy ring over 10 s after a lost CANCEL. Cancelling every INVITE could ring a softphone twice if its responses were lost.
- **Cost.** A proxy wakes its softphone again. The gateway repeats the INVITE before the CANCEL, so it takes a ringing softphone for one that has not rung only if two 180s in a row are lost.
- **Tests.** `TestWithdrawnInviteIsRepeatedWhenItsCallerReturns`, `TestInviteIsRetransmittedOnlyWhileItsCallerTransmits`, `TestDeferredRingEndsAfterItsCallersSilence`, `TestDeferredRingLastsOnlyWhileItsCallerTransmits`.
