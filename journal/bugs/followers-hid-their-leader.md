# No gate saw one overloaded leader

- **Found by** an independent review (a model).
- **Symptom.** With a leader at a delay of 2 s and idle followers, its gates refused none of 60,000 requests. The leader had to refuse for itself.
- **Cause.** A gate took the delay of a group's best member.
- **Fix.** A gate for work that needs the leader takes the leader's delay if that is higher, and starts afresh at a handover. A spine has a second gate for invites,
  which any member of the caller's group can pass on, so a slow leader does not cost the calls of its awake members to other groups.
- **Cost.** A spine has two limiters for each lighthouse group.
- **Tests.** `TestGateRefusesCallsForAnOverloadedLeader`, `TestOverloadedLeaderCostsOnlyTheWorkThatNeedsIt`.
