# Both phones yielded when a call crossed two attempts

- **Found by** an independent tester of the core (a model), once in a random run.
- **Symptom.** Two phones dialed each other, one of them twice, and the first attempts of both ended as `crossed`. One phone rang for an attempt that its caller had already given up. It takes `MaxCalls` above 1.
- **Cause.** A phone compared an invite with its oldest attempt to that peer. The peer could yield to the other attempt, if that had the lowest call ID.
- **Fix.** A phone compares the lowest ID of its attempts, so both agree on the winner. With delayed messages in the simulated network, both phones yielded for 5 of 100 seeds, and now for none.
- **Cost.** None. If both phones have dialed twice, each can still yield one attempt, because the two pairs have separate winners.
- **Tests.** `TestCrossedInviteWaitsForAnyOwnAttemptWithPriority`.
