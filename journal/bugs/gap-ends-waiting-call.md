# A gap of 5 to 10 s ended a waiting call as `gone`, or reported it as missed

- **Found by** an independent tester with a checker of its own, and by a review (both models).
- **Symptom.** The callee's link or all its lighthouses failed for 10 s just after the invite. When everything worked again, the caller got `gone` and the callee `missed`.
  A callee that suspended right after its wake did the same after a gap of 6 s at the caller.
- **Cause.** Three timers decided that the caller had left, all sooner than the 11 s that a caller may be silent. They were the phone's 9.5 s for a claim, its 5 s for an undecided invite during a suspension, and the leader's 5.5 s for a provisional invite.
- **Fix.** A claim without a grant pauses, and any message of the caller resumes it; see [phone-claims.md](../phone-claims.md). The other two timers were raised to 11 s as well, but that
  [marked the callee](late-frames-mark-callee.md), so they are as they were, and those cases remain open.
- **Cost.** A caller whose callee never gets a grant has its ringback until the timeout. An awake phone whose claim has failed reports a vanished caller only at its next fetch.
- **Tests.** `TestAttemptRingsAfterAGapOfItsCalleeDuringTheClaim`, `TestAttemptRingsAfterARestartOfAllLighthousesDuringTheClaim`, and those of `paused_claim_test.go`.
