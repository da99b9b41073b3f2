# A gap of 5 to 10 s ended a waiting call as `gone`, or reported it as missed

- **Found by** an independent tester with a checker of its own, and by a review (both models).
- **Symptom.** The callee's link or all its lighthouses failed for 10 s just after the invite. When everything worked again, the caller got `gone` and the callee `missed`.
  A callee that suspended right after its wake did the same after a gap of 6 s at the caller.
- **Cause.** Three timers decided that the caller had left, all sooner than the 11 s that a caller may be silent. They were the phone's 9.5 s for a claim, its 5 s for an undecided invite during a suspension, and the leader's 5.5 s for a provisional invite.
- **Fix.** A claim without a grant pauses, and any message of the caller resumes it; see [phone-claims.md](../phone-claims.md). A suspending phone forgets a silent invite without releasing it, so its leader decides.
  The leader keeps a provisional invite as long as any other. The explorer then found that the leader confirmed a suspension as soon as a delivered claim was no longer live, and it now waits for the same 11 s.
- **Cost.** A phone that was woken for a caller who has vanished stays awake for 11 to 17 s after that caller's last frame, where it was about 6 to 12 s. A caller whose callee never gets a grant has its ringback until the timeout. An awake phone whose claim has failed reports a vanished caller only at its next fetch.
- **Tests.** `TestAttemptRingsAfterAGapOfItsCalleeDuringTheClaim`, `TestAttemptRingsAfterARestartOfAllLighthousesDuringTheClaim`, `TestLongInviteRingsAtASuspendingCalleeAfterAGapOfItsCaller`,
  `TestCallBetweenSleepingPhonesRingsAfterAGapThatFollowsTheFirstPacket`, `TestSuspensionWaitsForAClaimWhoseCallerIsNoLongerLiveButMayReturn`, and those of `paused_claim_test.go`.
