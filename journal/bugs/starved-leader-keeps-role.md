# A leader without CPU time refused logins beside idle members

- **Found by** an independent tester of the core under load (a model).
- **Symptom.** With only the leader's host short of CPU, 500 logins met thousands of refusals and took up to 21 s.
- **Cause.** Only the leader takes registrations, and it handed over for a stalled disk, but not for its queueing delay.
- **Fix.** It hands over after 3 s of stalls and delay to a follower that has had neither. A storm of logins looks the same and would follow
  the role, so the rule applies only below 200 registrations a second.
- **Limits.** Logins are still refused during those 3 s, and by a slow leader that manages more than that rate. A [later rule](stalling-leader-keeps-role.md) has replaced this one.
- **Tests.** `TestStarvedLeaderHandsOverToTheMemberWithCPUTime`, `TestLeaderStaysIfNoSuccessorWouldBeFaster`.
