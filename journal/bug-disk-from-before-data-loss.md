# Open: disk from before data loss

- **Found by** an independent tester of the registry (a model).
- **Trigger.** A disk from before a group's loss of all disks is restored.
- **Symptom.** It overrules the current disks, and a displaced device rings.
- **Cause, by reading.** Nothing identifies a group's history.
- **Fix.** None yet.
- **Test.** None yet.
