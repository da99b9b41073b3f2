# A login restored a subscription that a takeover had ended

- **Found by** an independent tester of the push fixes (a model), in 8 of 8 trials.
- **Symptom.** A device slept through a takeover, and logged in without subscribing. The same process uploaded its old subscription, and a new one set `IsSubscriptionGone`.
- **Cause.** The fix for a [loss of data](bug-data-loss-drops-subscription.md) took every missing token for such a loss.
- **Fix.** A login that may have replaced another device forgets its subscription instead. A `SetSubscription` before that login commits always uploads a token.
- **Cost.** If the phone cannot tell a restored binding of its own from another device's, its `Login` does not report a lost subscription.
- **Test.** `TestLoginDoesNotRestoreASubscriptionThatATakeoverEnded`.
- **Open.** A second tester (a model) found that `Resume` still restores it, or reports it as gone, if the other device has logged out. No fix has been tried.
  `TestResumeDoesNotRestoreASubscriptionThatATakeoverEnded` is expected to fail.
