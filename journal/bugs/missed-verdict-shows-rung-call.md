# Open: a lighthouse that has missed a verdict makes a restored profile show a call that rang

- **Found by** an independent tester of histories (a model), once, with real processes. A developer (a model) found the open case in simulation.
- **Symptom.** A call woke a phone just as a lighthouse resumed from a pause of 5 s. The phone rang, rejected the call and suspended, and the caller got the rejection. A profile from before the call
  was restored 29 s later, and showed the call as missed.
- **Cause.** An invite stays held if a member misses its verdict, and is released at the next registration. The record does not show which member held it, but a simulation of that pause has the same symptom.
- **Fix.** A suspension [erases the invites that it lists as decided](legacy-member-causes-final-push.md). The record precedes that change, and the simulation passes from it on.
- **Open.** A member that is cut off misses the notices of both the verdict and the suspension. It [asks for the verdict](missed-verdict-causes-push.md) only before a push, not before a release.
  Unlike [a ring whose responses were all lost](rung-call-shown-as-missed.md), the other members know the verdict, so a fix is possible.
- **Attempt that worked, and is left out.** A member sent that query whenever a held invite became due, without delaying the release. The test below then passed.
  So did 12 of 15 variants, which cut off each member and woke the phone from 1 s before to 10 s after the reconnection. All 15 failed without the change.
  The three with the wake first passed once a member also discarded the copy of an invite whose verdict it knows, which a reconnected member sends.
  With both changes, all other tests of `internal/lab/scenario` and `internal/core/lighthouse` passed in one run. The cost is one more notice per member, held invite and registration.
  The code was undone only because no time remained for an independent tester. The privacy audit and real processes were not run.
- **Tests.** `TestRestoredBackupDoesNotShowARejectedCallAfterAPauseOfTheLeader` passes. `TestRestoredBackupDoesNotShowACallWhoseVerdictAMemberHasMissed` is expected to fail.
