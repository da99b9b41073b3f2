# `SetPushSubscription` hid an ended subscription

- **Found by** an independent tester of the clients (a model).
- **Symptom.** An application that set its stored subscription after each wake never learned that the push service had ended it, and slept on a dead endpoint for good.
- **Cause.** Only `Suspend` refused such a subscription. `SetPushSubscription` sealed it again and cleared the flag in the step that had set it. A refusal also excused every subscription until the next suspension.
- **Fix.** Both operations refuse it once. A refusal excuses only operations that start after it, and ends when a subscription is accepted.
- **Cost.** If a service issues the very same endpoint and keys again, the application must set them twice. A new tester (a model) found that the web phone did not, which is fixed (`TestPageRingsAfterTheSameSubscriptionIsIssuedAgain`).
- **Tests.** `TestSubscribeRefusesASubscriptionThatIsGoneOnlyOnce`, `TestOverlappingOperationsAllRefuseASubscriptionThatIsGone`, `TestReplacementOfAGoneSubscriptionIsRefusedIfItEndsToo`.
