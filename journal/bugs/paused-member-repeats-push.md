# A paused lighthouse repeated a push that another had completed

- **Found by** an independent tester of the push fixes (a model), in 12 of 18 calls.
- **Symptom.** A push service responded with 503 for 2 s, and the member with the pending push was paused for 12 s. The phone got a second push when it resumed.
- **Cause.** The other members [continue its push](short-call-gets-no-push.md), and rely on one gateway to merge the requests. After failures the members can be at different
  gateways, and the paused one has missed the notice of completion.
- **Why the adoption stays.** Without it the push waits for the end of the pause, or is lost with a crash.
- **Fix.** For 5 s after a pause of at least 3 s, a member asks the others about the pushes of its older invites instead of requesting them (optional field `0xAF` of a notice).
  They repeat the notice of the completion or of the verdict. Without a response it continues its requests.
- **Rejected.** Merely dropping its overdue pushes would lose them if all members were paused.
- **Cost.** A push that no other member has completed waits up to 5 s longer after such a pause.
- **Limits.** A member that reaches no other in those 5 s, or only members of 569f4cb, still repeats the push.
- **Regression.** An independent tester of this fix (a model) paused all members from 99 to 116 s after a call. The invite expired during the 5 s of queries, so no final push
  followed, and the call was lost. No push then waited in the last 20 s of the hold time, so a paused member repeated a final push that had failed at its first gateway.
- **Second fix.** In those 20 s the member asks for 1.5 s, as long as over 10 s remain. In the simulator, two queries sufficed after the replacement of its links, and one did not.
  A final push that no other member has completed comes up to 1.5 s later after a pause. `TestPausedMemberDoesNotRepeatAFinalPush` failed before.
- **Failed attempt.** Queries for 3.4 s or more, up to the expiry, removed every repetition in that test, but lost the call of the regression again.
- **Still open.** A member repeats the push if it resumes in the last 10 s, or reaches no other during its queries. It cannot know without a response whether the push is needed,
  and a longer wait loses the call of a phone that wakes slowly. `TestMemberThatResumesJustBeforeTheHoldTimeDoesNotRepeatAFinalPush` and
  `TestMemberThatResumesInIsolationDoesNotRepeatAFinalPush` are expected to fail.
- **Test.** `TestPausedMemberDoesNotRepeatAnAdoptedPush` and `TestFinalPushFollowsAPauseThatEndsJustBeforeTheHoldTime`.
