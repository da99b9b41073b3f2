# A login restored a subscription that a takeover had ended

- **Found by** an independent tester of the push fixes (a model), in 8 of 8 trials.
- **Symptom.** A device slept through a takeover, and logged in without subscribing. The same process uploaded its old subscription, and a new one set `IsSubscriptionGone`.
- **Cause.** The fix for a [loss of data](data-loss-drops-subscription.md) took every missing token for such a loss.
- **Fix.** A login that may have replaced another device forgets its subscription instead. A `SetSubscription` before that login commits always uploads a token.
- **Cost.** If the phone cannot tell a restored binding of its own from another device's, its `Login` does not report a lost subscription.
- **Test.** `TestLoginDoesNotRestoreASubscriptionThatATakeoverEnded`.
- **Second trigger.** A second tester (a model) found that `Resume` still restored it, or reported it as gone, if the other device had logged out.
- **Second fix.** A login whose conflict names a logout above its own version also forgets its subscription (`TestResumeDoesNotRestoreASubscriptionThatATakeoverEnded`).
  Applying the first rule to `Resume` was rejected, because every wake would then have its cost.
