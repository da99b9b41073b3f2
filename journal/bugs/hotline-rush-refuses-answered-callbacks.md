# A rush refused the members who answered their callbacks

- **Found by** an independent tester of the clients (a model).
- **Symptom.** While 60 new callers dialed a second, 12 and 16 of 30 answered callbacks ended as `overload`.
- **Cause.** The hotline prefers these members, but its lighthouses refuse their calls first, and cannot tell them from new callers. Unlike a rejoin or a report, that call was not repeated.
- **Fix.** After `overload`, the call of `AcceptCallback` repeats its invite every 300 ms, for the 15 s in which the hotline holds the operator. All 30 members then connected in the same rush.
- **Cost.** Up to 50 further invites for each answered callback.
- **Tests.** `TestAnsweredCallbacksReachTheOperatorsAfterOverload`.
