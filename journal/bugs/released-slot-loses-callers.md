# A move lost the attempts of its callers, and delayed the reports of other slots

- **Found by** the developer of [the fix for the callees](released-slot-loses-attempts.md) (a model).
- **Symptom.** While the target of a move had no leader, a short attempt *from* a released slot neither rang nor was reported. While a group acquired slots, the fetches of all its phones could give up.
- **Cause.** Both groups referred the caller's invite to each other, and then dropped it. Each acquisition restarted the leader's one wait for the callers of pending records.
- **Fix.** The source forwards an invite that the target has referred back, and delivers the replies, by the row that it still has. No group can change that row meanwhile, and these steps need no lease.
  The leader keeps the end of its wait for each slot.
- **Cost.** A leader holds 32 KiB more.
- **Limit.** The attempt is still lost if no member of the target can be reached, as during any outage of a caller's group. The caller's later messages in the call wait for the acquisition.
- **Tests.** `TestAttemptReachesItsCalleeWhileTheCallersSlotIsNotServed`, `TestCallConnectsWhileTheCallersSlotIsNotServed`, `TestFetchDoesNotWaitForTheAcquisitionOfOtherSlots`.
