# All members were ready while a demotion still held

- **Found by** an independent tester of histories (a model).
- **Symptom.** A demoted member returned, and all three members reported ready. One was paused 0.1 s later, and the group had no leader until it resumed after 135 s.
- **Cause.** Each of the two remaining members ends its own demotion. The returned member had a lease from one while the other still ignored it, and readiness depended only on the lease.
  The tester's run was not traced. A test with one delayed link shows the same state.
- **Fix.** A witness states in each frame whether the third member has demoted the receiver. That receiver is not ready, and neither is a member whose demoted peer is back. The cause is `demotion`.
  Only `/readyz` and `mist status` change, and the member keeps serving.
- **Cost.** One byte in each frame between members. A returned member is ready about one round trip later, and not at all while it reaches only one of two running peers.
- **Still open.** A witness that fails before then stops the group: [witness-crash.md](witness-crash.md).
- **Tests.** `TestReturnedMemberIsNotReadyWhileOnePeerDemotesIt`, `TestGroupSurvivesAnyCrashOnceAllMembersAreReady`, `TestReturnedMemberIsReadyIfTheDemotingPeerHasCrashed`.
