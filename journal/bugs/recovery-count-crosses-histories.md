# An old disk's forced recovery excluded the only current member

- **Found by** an independent tester of the registry (a model).
- **Symptom.** One member started with a disk from before a loss of all disks, and one with an empty disk. The third, with the only current disk, exited with the advice to erase it.
- **Cause.** The empty member adopted the old disk's history and recovery count. It kept the count when it changed to the current history.
- **Fix.** An empty member resets the count whenever it adopts a history, unless the operator has forced a recovery on it. The three then wait for the operator.
- **Test.** `TestEmptyMemberPassesNoRecoveryCountToAnotherHistory`.
