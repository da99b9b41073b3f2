# A slow leader handed over to members whose disks could not complete the handover

- **Found by** an independent check of the handover's tests (a model). No test failed without the rule on a successor's disk, and a new test for it failed with the rule.
- **Symptom.** With syncs of 400 ms at all members and a stalling leader, a group in virtual time went through 17 handovers and 33 terms in 20 s.
- **Cause.** `syncLatency` was the wait of the latest deferred action. The leader retransmits an unacknowledged entry every 150 ms, and each copy defers another response, so the value never exceeded about 150 ms.
- **Fix.** Only the first action that waits for a record measures its write.
- **Cost.** A follower whose latest write was slow is no successor of a slow leader until its next write. After a failed election, a member with a slow disk waits longer before it campaigns, as that timeout had always intended.
- **Tests.** `TestStarvedLeaderStaysIfItsFollowersAreUnfit`.
