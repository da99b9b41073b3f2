# Open: login reverted after move

- **Found by** an independent tester of the registry (a model).
- **Trigger.** A group's slots move after it has lost all disks.
- **Symptom.** A displaced device's wake reverts an acknowledged `Login`.
- **Cause, by reading.** A move does not carry the version floor.
- **Fix.** None yet.
- **Test.** None yet.
