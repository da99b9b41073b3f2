# An outage of 7 to 9 s ended a call that had not rung yet

- **Found by** an independent tester of the SIP gateway's fixes (a model). It was a regression of [the fix for stale rings](sip-invite-outlasts-its-call.md).
- **Symptom.** A proxy needed 16 s to wake its softphone. After the caller's outage of 8 s the softphone had a missed call, while the caller still waited.
- **Cause.** One timeout of 8 s both prevented a stale ring and ended the call.
- **Fix.** After 8 s the phone only reports the caller as silent, and it ends the call after 17 s. Meanwhile `ConfirmRinging` ends the call.
  This helps an application that controls its own ring. At the SIP gateway the bug remains open.
- **Options tried.** A longer timeout alone would let a proxy ring over 10 s after a lost CANCEL. Cancelling an INVITE and sending another when the caller returns [rang a softphone twice](outage-rings-softphone-twice.md).
- **Cost.** An application that ignores `GetPeerSilence` sees the end of the call after 17 s instead of 8 s.
- **Tests.** `TestDeferredRingEndsAfterItsCallersSilence`, `TestDeferredRingLastsOnlyWhileItsCallerTransmits`.
