# A caller who had redialed caused no push

- **Found by** an independent tester of the system's limits (a model).
- **Symptom.** Ten members called a sleeping phone once each. A member who had just redialed another address then called it for 30 s, and got no push, no ring and no `busy`. No counter moved.
- **Cause.** Both priorities shared one token bucket, and a push of low priority waited until the six reserved tokens were all refilled. It was therefore charged for the pushes of other callers, without a bound on its wait.
  The pacer of invite frames had the same shape: frames of priority could make it refuse every redial.
- **Fix.** Each priority has its own bucket, for pushes and for frames. A waiting caller waits at most 10 s for a push. Whether a postponed push would be too late is decided when the budget permits it, so a later CANCEL still counts.
  The drops `push_over_budget`, `push_without_token` and `push_refused` count the pushes that are given up.
- **Cost.** A gateway permits a phone the sum of both budgets: 14 pushes and then one per 5 s, instead of 10 and one per 10 s. Upgrade the gateways first, or they refuse that excess.
  A callee can get 160 invite frames a second instead of 80. If a flood of low priority and over 4 attempts of priority a second both last for 3 minutes, its inbox can reach the limit of call IDs for low priority.
- **Tests.** `TestRedialIsPushedAtOnceAfterCallsOfPriority`, `TestCancelledAttemptIsPushedIfTheBudgetPermitsBeforeItExpires`, `TestFramesOfPriorityLeaveTheBudgetOfLowPriority`.
