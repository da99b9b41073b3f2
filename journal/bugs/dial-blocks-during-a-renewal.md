# `Dial` blocked after a `Suspend` with an unconfirmed hang-up

- **Found by** an independent tester of call histories (a model).
- **Symptom.** While the phone's lighthouses were down or cut off, `Dial` took its whole timeout and returned no call. It should return at once, and the attempt should end as `unavailable`.
- **Cause.** The suspension had started a renewal of the tenure, which could not commit. The core refused every attempt until that commit, because the attempt would have ended with the old tenure.
- **Fix.** The core [holds the attempt](../dial-during-a-wake.md) until the commit, as it does in a wake. Abandoning the renewal would be wrong, because it may have committed without a reply.
- **A regression of the first fix.** An independent tester of calls (a model) found that a held attempt ended as `unavailable` after 11 s during its caller's own gap in coverage. It had no transmission, so no silence of the portals counted as an outage.
  The renewal's request now counts as its transmission. That alone failed with real processes, because the request pauses while its group is down. The attempt therefore also sends the heartbeats of a connected call.
- **Cost.** One heartbeat after every 6 s of silence while the attempt is held. If the request is paused and the gap begins over 3 s after the dial, the attempt can still end as `unavailable` after 11 s.
  Its group was then down at the phone's last contact.
- **Tests.** `TestAttemptDuringARenewalIsUnavailableWhileTheCallersGroupIsDown`, `TestAttemptDuringARenewalIsUnavailableWhileTheCallersHomeIsCutOff`, `TestAttemptDuringARenewalConnectsUnderTheNewTenure`,
  `TestAttemptDuringARenewalConnectsAfterAGapOfItsCaller`, `TestAttemptDuringAPausedRenewalConnectsAfterAGapOfItsCaller`.
