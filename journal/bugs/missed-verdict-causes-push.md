# A lighthouse that had missed a verdict sent another push

- **Found by** an independent tester of the core (a model), with real routers: 16 of 16 calls.
- **Symptom.** A follower was cut off for 6 s while a phone woke, rejected its call and suspended. The phone later got a push for nothing.
- **Cause.** The notices of the verdict and of the suspension are sent once. The member that missed them started the second or the final push. It asked the others only
  [after a pause](paused-member-repeats-push.md).
- **Fix.** 2 s before each second or final push, a member that still holds the invite asks the others for its verdict, with the existing field `0xAF`. Their response erases the invite.
  The push does not wait for it, so no call is delayed or lost.
- **Cost.** Up to three more notices from each member for an invite that stays undecided.
- **Still open** if the member reaches no other that knows the verdict in those 2 s, as when it is still cut off. It cannot tell that case from a phone that was killed, whose call only its push may show.
  `TestMemberThatIsCutOffUntilItsFinalPushCausesNoFurtherPush` is expected to fail.
- **Test.** `TestMemberThatMissesTheVerdictCausesNoFurtherPush` fails without the fix.
