# A restart of a group forgot that a push subscription had ended

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** The push service answered 410, and the whole group restarted within a minute. The next wake did not set `IsSubscriptionGone`, so the phone suspended with the ended subscription.
  A member that was down at the 410 and led later had the same effect.
- **Cause.** The leader marked the token only in memory and by an unacknowledged notice, and left the rest to each member's next checkpoint.
- **Fix.** The leader commits the binding's row again, with the same version and the erased token. The notice remains for a leader that has just been deposed.
- **Cost.** One entry of the log for each ended subscription. The storage format is unchanged.
- **Tests.** `TestEndOfASubscriptionOutlastsARestartOfTheGroup`, `TestMemberThatWasDownLearnsOfTheEndOfASubscription`.
