# Open: answer waits for evicted attempt

- **Found by** an independent tester of client records (a model).
- **Trigger.** A callee answers in an outage, and the caller places many more calls.
- **Symptom.** `Answer` keeps waiting.
- **Cause, by reading.** The caller evicts the attempt.
- **Fix.** None yet.
- **Test.** None yet.
