# `Dial` blocked after a `Suspend` with an unconfirmed hang-up

- **Found by** an independent tester of call histories (a model).
- **Symptom.** While the phone's lighthouses were down or cut off, `Dial` took its whole timeout and returned no call. It should return at once, and the attempt should end as `unavailable`.
- **Cause.** The suspension had started a renewal of the tenure, which could not commit. The core refused every attempt until that commit, because the attempt would have ended with the old tenure.
- **Fix.** The core [holds the attempt](../dial-during-a-wake.md) until the commit, as it does in a wake. Abandoning the renewal would be wrong, because it may have committed without a reply.
- **Cost.** None is known.
- **Tests.** `TestAttemptDuringARenewalIsUnavailableWhileTheCallersGroupIsDown`, `TestAttemptDuringARenewalIsUnavailableWhileTheCallersHomeIsCutOff`, `TestAttemptDuringARenewalConnectsUnderTheNewTenure`.
