# Open: an ignored caller causes a second push

- **Found by** an independent tester of the [final push](kill-during-wake-loses-call.md) (a model).
- **Symptom.** One ignored attempt caused another push, about 30 or 100 s after the first.
- **Causes and fixes.**
  1. The push service responded after the dismissal, when a retransmission had made the group hold the invite again. Members now remember which attempts
     have had a verdict, and repeat no push for them (`TestIgnoredCallerCausesOnePushAfterALateGatewayReply`).
  2. A deferred screening that ended as `VerdictIgnore` sent no dismissal. It does now (`TestCallerThatIsIgnoredAfterADeferralCausesOnePush`).
  3. With `DeferRinging`, a released invite got no dismissal while its call was in the table. It now gets one if that call is suppressed or closed (`TestIgnoredDeferredRingCausesOnePush`).
- **Cost.** A member keeps a second set of attempt IDs, for as long as the first. The phone sends one more short frame.
- **A wrong argument.** A phone suspended during a deferred screening, and ignored the caller at the final push. That seemed unavoidable, because the lighthouses cannot know the verdict
  in advance. But the phone need not suspend: [`Suspend` now waits for the verdict](unreadable-contacts-lose-call.md) (`TestCallerThatIsIgnoredAfterADeferralAndASuspensionCausesOnePush`).
- **Failed attempt.** Omitting the final push for a suspended phone lost a permitted caller's call in `TestFinalPushShowsAnAttemptWhoseScreeningWasDeferred`.
- **Still open.** A phone is closed or killed during a deferred screening. `Close` cannot wait, and nobody knows the verdict before the push that starts the process again.
  `TestCallerThatIsIgnoredAfterADeferralAndACloseCausesOnePush` is expected to fail.
- **Second failed attempt.** The phone saved the deferred call in its profile, and dismissed the invite. That test passed, and both cases of
  `TestFinalPushShowsAnAttemptWhoseScreeningWasDeferred` failed, because nothing started the phone to show a permitted caller. Until the final push the two tests
  differ only in a verdict that no running process knows, so no design passes both.
