# One member was called back twice at once

- **Found by** an independent tester of the hotline's fixes (a model).
- **Symptom.** Two operators were reserved for one member, who got a ring and a missed call.
- **Cause.** Two instances had given the member's requests different keys, and the queue served each key.
- **Fix.** The queue rings for one key of a member at a time, applies the result to all, and counts members.
- **Cost.** One pass over the queue before each callback.
- **Tests.** `TestMemberWithTwoKeysHasOneCallback`, `TestResultAppliesToAnEarlierKeyThatIsMergedDuringTheRing`.
