# A leader that received nothing kept its role for 3 s

In the explorer's failovers 57 of 10,613 attempts took over 2 s, where a few in 10,000 were expected. Two causes made up nearly all of them.

**The leader.** If it lost only its input, it repeated the heartbeats of its unanswered round every 250 ms. A follower took each for the answer to its probe, which
times out after 350 ms. No claim committed until the links closed after 3 s. The leader now sends no heartbeat while no peer acknowledges or sends anything, so this
failure looks like one in both directions. The registry's test elects a successor within 1 s, and before took 4.1 s.

The alternative was that followers ignore heartbeats on an unhealthy link. But Raft follows the sender of each heartbeat again, and then refuses pre-votes.
The health of the links alone is no sign either, because a quarantined link is unhealthy and still replicates.

**The test.** It counted a caller's second attempt to a callee who rang for the first. That callee is busy, but first probes the other call, and so refuses only
the transmission after 3 s. Such an attempt no longer counts as slow.

With both changes 9 of 21,348 attempts are slow.
