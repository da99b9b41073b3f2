# A hotline never skipped an operator whose softphone had crashed

- **Found by** an independent tester of the SIP gateway's fixes (a model). It was a regression of [the fix for silent pauses](sip-gateway-ignores-hotlines.md).
- **Symptom.** Each of 14 callers waited 20 s for that operator while another was free.
- **Cause.** The gateway's phone reported after each call and every minute, and a report resets the hotline's count of misses. The pause had been the only bound.
- **Fix.** After a referral that nothing has confirmed, the phone sends no report until a call rings or connects, so the hotline treats it like a phone that is off. The gateway probes the softphone, and signs in again when it returns.
- **Options tried.** A pause would keep the hotline open, and lose the two shorter skips. Signing in at any response to a probe would never skip a dead softphone behind a proxy.
- **Cost.** A returned softphone waits up to 14 s for callers. One that responds to probes but does not ring gets three more callers every 5 minutes.
- **Test.** `TestOperatorWhoseSoftphoneIsDownIsSkippedUntilItReturns`.
