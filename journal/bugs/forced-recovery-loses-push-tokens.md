# After a forced recovery, awake phones did not restore their push tokens

- **Found by** an independent tester who checked the clients' requests against the promises (a model).
- **Symptom.** Phones that had subscribed after the snapshot restored their bindings, but got no push after a kill. No status showed it.
- **Cause.** Spines told phones to send their tokens again only after a new history, and a forced recovery keeps the history.
- **Fix.** A member's announcement to a spine states how much of the 15 minutes after its group's latest loss remains, whether that was a forced recovery or a loss of all disks. A spine that has lost its own disk learns it in the same way.
- **Cost.** After a forced recovery every awake phone of that home with a subscription registers once more.
- **Tests.** `TestGroupAnnouncesTheTimeOfItsForcedRecovery`, `TestSpineTellsPhonesOfALossThatTheGroupAnnounces`, `TestSubscriptionIsRestoredAlthoughTheSpinesLoseTheirDisksOneAtATimeAfterADataLoss`.
