# A short call to a suspended phone got no push after a restart or a partition

**Found by** an independent tester of the promises under load (a model). A caller that waits was not affected, because its retransmission starts the push.

**A restart.** The push service failed for a moment, and one lighthouse restarted: 19 of 60 calls got no push. Only the member that received the invite requested the push.
Now a member whose link to another ends starts each push that a copy has announced and no notice has completed. A copy for a reconnected member says whether its push is pending,
which covers a rolling restart. Starting the push with every copy would triple the requests at all times.
Test: `TestPendingPushSurvivesRestarts`.

**A partition.** A member that was cut off confirmed a suspension, and its one notice was lost: 3 of 80 phones missed a later call. The others kept their leases, and so took the
phone for awake. Now the first member refers the suspension to a second, which repeats the notice and confirms. A third that hears neither has lost its lease, and assumes nothing.
The referral is that of a moved slot, so the protocol is unchanged. A suspension that another group has referred is still confirmed by one member.
Repeating the notices after the partition would miss the calls during it.
Test: `TestSuspensionThroughAnIsolatedMemberReachesTheOthers`.

**Cost.** A suspension takes one more hop and three more frames between lighthouses, and a retransmission if the second member lags or has just failed.
