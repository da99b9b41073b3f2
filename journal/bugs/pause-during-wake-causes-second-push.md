# A lighthouse that was paused during a wake sent a second push

- **Found by** an independent tester of the push fixes (a model), in 4 of 6 calls.
- **Symptom.** One member was paused for 5 s while a phone woke, showed its call and suspended. Another push came 29 s after the pause.
- **Cause.** The member missed the notice of the verdict. It [asked the others](paused-member-repeats-push.md) only in the first 5 s after its pause, long before its deadline for a verdict.
- **Fix.** It also asks once before each later push for an invite from before the end of the pause. The tester's script then had one push in 10 of 10 calls.
- **Cost.** Such a push waits 0.5 s.
- **Wrong guess.** The first test left the phone awake, and passed without the fix. It needs a phone that suspends or exits.
- **Test.** `TestMemberThatWasPausedDuringAWakeSendsNoSecondPush`.
