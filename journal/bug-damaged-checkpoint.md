# Open: damaged checkpoint

- **Found by** an independent tester of the registry (a model).
- **Trigger.** The end of a lighthouse's checkpoint is damaged, or its newest file is missing.
- **Symptom.** It serves without most bindings, so a superseded device rings. Replacing the other disks spreads the loss.
- **Cause, by reading.** A checkpoint has no end record.
- **Fix.** None yet.
- **Test.** None yet.
