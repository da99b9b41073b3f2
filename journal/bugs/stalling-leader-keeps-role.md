# A stalling or starved leader kept its role under load

- **Found by** an independent tester of the system's limits (a model).
- **Symptom.** Beside two idle followers, a leader with stalls of 500 ms made a third of the calls late, and one that lacked a fifth of its CPU time refused over half of them.
- **Cause.** The [handover](starved-leader-keeps-role.md) needed under 200 requests a second, and a queue delay that ignores stalls. Each stall also lengthened the election timeout, so no election followed.
  Meanwhile the neighbors suspected the leader's link and sent to the followers, which dropped the frames as `no_leader`. A leader likewise stopped serving at each stall of its only follower.
- **Fix.** The leader compares its stalls and its queue with each follower's, and each member gets [one trial](../slow-leaders.md). Followers pass frames to the leader that they follow, and a leader with a lease serves through a follower's stalls.
  A handover needs no further step of the old leader, and an election ends promptly even if that leader returns in the middle of it.
- **Cost.** Each frame between members has 3 more bytes. A load that makes every leader slow can cause up to three handovers in 2 minutes. A leader that is cut off from a follower that stalls advertises its role for up to 3 s, in place of 0.3 s.
- **Tests.** `TestStarvedLeaderHandsOverAtTheDesignLoad`, `TestCallsRingInTimeWhileALeaderStalls`, `TestLoadThatSlowsEveryLeaderGivesEachMemberOneTrial`, `TestFollowerPassesAnInviteToTheSuspectedLeaderThatItFollows`,
  `TestElectionSucceedsAlthoughTheLeaderReturnsAfterThePreVote`, `TestCallsRingInTimeWhileASiteIsDownAndEveryLevelHasAStallingRouter`.
