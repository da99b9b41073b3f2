# After a gap that followed its wake, a phone rang late

- **Found by** an independent tester of privacy (a model), with real routers.
- **Symptom.** A phone lost its coverage 1 s after a wake, for 14 to 30 s. Of 30 calls just after its return, 25 rang after 2 to 6 s, and the phone had to register again.
- **Cause.** The acknowledgment of the wake's reply [proves](../attachment-proofs.md) one attachment, and the other portal erases its own after 8 s. Of two silent portals the phone kept the one that timed out last, which was mostly the erased one.
  It then asked that portal only every 8 s.
- **Fix.** The phone keeps the attachment that got a lease first. That lease may have been lost too, so a phone without a confirmed proof sends one lease a second while its link is silent. The first that arrives draws a reset.
- **Rejected.** Proving both attachments at once costs every wake more packets, and a phone that is killed would leave both.
- **Cost.** A gap that starts within 4 s of a wake without a call costs one small packet a second, for at most 164 s.
- **Tests.** `TestGapAfterWakeNeedsNoRegistration`, `TestPhoneWithoutAProofRingsAfterAGap`.
