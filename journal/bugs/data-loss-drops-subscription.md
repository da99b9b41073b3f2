# An awake phone lost its push subscription with its group's data

- **Found by** an independent tester of the promises under load (a model), in 6 of 6 trials.
- **Symptom.** After a loss of all disks the phone restored its binding and rang. Once it was killed, a call caused no push. Its status had shown nothing.
- **Cause.** The registration's reply showed that the token was missing, but only the next `Suspend` uploaded one. The phone had not kept the subscription.
- **Fix.** The phone keeps it in memory, and uploads it after such a reply. A process that has only resumed does not know it, because the profile holds just a digest.
  It sets `IsSubscriptionGone`, so that the application subscribes again.
- **Cost.** One more registration. Its portal sees the upload in transit, as it sees any other.
- **Tests.** `TestRegistrationRestoresTheSubscriptionAfterADataLoss`, `TestProcessWithoutTheSubscriptionReportsItsLoss`.

**Open.** A periodic refresh restores a binding without a reply, so an idle phone learns of the loss only at its next registration, within 18 hours by default.
`TestRefreshRestoresTheSubscriptionAfterADataLoss` is expected to fail.

**A failed attempt.** The lighthouse sent a notice down each route that a refresh had restored, and the phone then registered. That restored the subscription, but broke
`TestPortalsCannotTellWhichGroupIsDownOrEmpty`: the notice shows a portal which of its idle phones belong to the emptied group.
Not tried: a reply to every refresh, or a token of 1,128 bytes in each. Either adds idle traffic for all phones.

**Fixed** later by [a reply to every refresh](../group-outage-notice.md#push-tokens-after-a-loss-of-all-disks), for 15 minutes after a loss.
