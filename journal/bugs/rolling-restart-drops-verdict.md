# Open: a rolling restart drops a verdict, so a push follows it

- **Found by** an independent tester of recent fixes (a model), with real routers: 14 of 14 calls, and none without a restart or with one.
- **Symptom.** A killed phone wakes, shows a call as missed and suspends. The three members of its group restart in turn while the caller retransmits.
  About 2 minutes after the call, the phone gets another push. In simulation the call is still shown only once.
- **Cause.** `pushClient.decided` is only in memory, and no member copies it. A restarted member holds the next retransmission, and none can answer the
  [query for its verdict](missed-verdict-causes-push.md).
- **First attempt.** A member repeated the verdict's notice for each retransmission or copy of a decided invite, and the others recorded it without a held invite. In simulation that
  prevented the push if the restarts were 3 or 8 s apart, but not if they were 0 or 1 s apart. Retransmissions are up to 11 s apart.
- **Second attempt.** A member sent all its verdicts when another became ready. That prevented the push at all four intervals, and was dropped for two risks, which were not measured. It sends up to 2 million
  notices at once on the link that carries replication, so it needs pacing like the copies of invites. Each copy also restarts the retention of an attempt's ID,
  so the notice needs a remaining lifetime, which is a new field.
- **Tests.** `TestRollingRestartAfterAVerdictCausesNoPush` is expected to fail. `TestRestartOfTwoMembersAfterAVerdictCausesNoPush` passes.
