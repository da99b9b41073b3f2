# `SetPushSubscription` failed among overlapping Suspends

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** Beside three calls of `Suspend`, `SetPushSubscription` returned "the phone is not logged in" on a phone that was.
- **Cause.** It wakes the phone and waits for `StateOnline`, which a `Suspend` can leave before the waiter sees it. It retried only once.
- **Fix.** It retries after every suspension that completes during the wait. It also wakes a phone that has suspended between that wait
  and the new subscription; by the code, it would otherwise have waited until its context ended.
- **Test.** `TestSetPushSubscriptionSucceedsAmongOverlappingSuspends` in `client`.
