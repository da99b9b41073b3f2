# A forced recovery waited for a failed member

- **Found by** an independent tester of the registry (a model).
- **Symptom.** The group did not resume if the absent member had run briefly before the recovery.
- **Cause.** Its report stayed part of another member's floor.
- **Fix.** A member drops that report when it adopts a recovery, and the forced member drops those of absent peers.
- **Cost and limits.** A member that has failed since its report is excluded, and needs an empty disk.
- **Tests.** `TestForcedRecoveryIgnoresTheReportOfAMemberThatHasFailedSince`.
