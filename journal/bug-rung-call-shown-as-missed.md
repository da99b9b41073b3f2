# Open: rung call shown as missed

- **Found by** an independent tester of client records (a model).
- **Trigger.** A phone rings, logs out and restarts, or its profile is restored.
- **Symptom.** A call that rang is shown as missed.
- **Cause, by reading.** The call IDs are discarded with the suspension record.
- **Fix.** None yet.
- **Test.** None yet.
