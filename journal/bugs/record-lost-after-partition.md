# A pushed call got no record after a partition of its leader

- **Found by** a reviewer (a model), in virtual time. Runs on starved machines had lost 58 of 5.6 million attempts, without a trace.
- **Symptom.** A leader pushed a callee and was cut off for 200 s before the commit. If another call reached that inbox meanwhile, the first one was never reported.
- **Cause.** The next leader refused the late record after three sweeps of the inbox, because they might have erased its call ID. Reading showed three more ways to lose a record:
  members held it back while their queue delay was over 66 ms, followers discarded a provisional invite that the leader had pushed, and an attempt was discarded if it lasted until its timeout of 120 s.
- **Fix.** Members keep [digests of the erased call IDs](../uncommitted-records.md#digests-in-place-of-positions-alone), so the leader refuses only a record that it has had. The other three conditions are gone or narrowed.
  The remaining losses count as `uncommitted_record_*` and `record_void`. The 58 attempts were not traced, so this may not be their only cause.
- **Cost.** 8 bytes of memory for each call of the last 5 to 6 minutes, at every member. An overloaded leader commits up to 320 late records a second.
- **Tests.** `TestPushedAttemptIsReportedAfterAPartitionWithSweeps`, `TestPushedProvisionalInviteIsReportedIfItsLeaderCrashes`, `TestEndByIdentityIsNotRefusedAsANewCall`, `TestIdleGroupForgetsTheDigestOfAnErasedCallID`.
