# Open: slow clock lowers version floor

- **Found by** a review of the journal and the documents (a model).
- **Trigger.** A group loses all disks, and its leader started with a slow wall clock (read in the code).
- **Symptom.** An acknowledged `Login` is reverted.
- **Cause, by reading.** The version floor is read once.
- **Fix.** None yet.
- **Test.** None yet.
