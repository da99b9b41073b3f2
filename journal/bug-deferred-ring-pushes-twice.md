# A deferred ring caused a second push

- **Found by** an independent tester of the fixes (a model), in 32 of 32 trials on real processes.
- **Symptom.** A suspended phone with `DeferRinging` got a second push if a long invite paused for 5 s and the application did not call `ConfirmRinging`.
  Its `Resume` then passed its portal 17 s after the call, at a time that the caller could predict.
- **Cause.** The request for further fragments schedules [the second push](bug-killed-phone-loses-call.md), and a deferred ring sends no verdict.
  The second release of the invite normally causes a dismissal, but not while the invite is incomplete.
- **Fix.** A phone with a push subscription dismisses the invite at a deferred ring, if it has responded before or the invite is old enough to be held.
  It also dismisses an invite whose later fragments do not decrypt, which likewise had no verdict.
- **Result.** 0 of 40 trials had a second push. Three sent a packet above 160 bytes in second 10, 23 or 24 after the call. Those packets were not identified.
- **Cost.** One frame to the phone's own lighthouses. The caller learns nothing.
- **Limits.** A dismissal that is lost, or omitted under a flood of invites, still causes the push.
- **Tests.** `TestDeferredRingOfASlowInviteCausesOnePush`, `TestInviteWithACorruptFragmentIsDismissed`.
