# An operator who logged out while asleep kept the hotline open

- **Found by** an independent tester of the hotline (a model).
- **Symptom.** Three callers each waited for a ring timeout before the hotline closed.
- **Cause.** Only an awake phone reported its logout.
- **Fix.** The phone wakes first, and refuses referrals from then on.
- **Cost.** That logout takes a wake and a report longer, at most 6 s or half of its timeout.
- **Tests.** `TestOperatorWhoLogsOutWhileAsleepClosesTheHotline`.
