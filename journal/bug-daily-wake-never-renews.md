# Open: daily wake never renews

- **Found by** an independent tester of the SDK (a model).
- **Trigger.** A phone wakes only briefly, on a slow link.
- **Symptom.** It renews neither its membership nor its push key.
- **Cause, by reading.** `Suspend` discards the renewal and the directory download.
- **Fix.** None yet.
- **Test.** None yet.
