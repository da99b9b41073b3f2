# A restart forgot what kept callers from an operator

- **Found by** independent testers of the hotline and of field failures (models).
- **Symptom.** After a restart, a revoked operator counted as free, the wrap-up time was over, and a rejected caller rang again. A sleeping operator who was removed and listed again rang without a sign-in.
- **Cause.** Misses, the end of the last call and declines were only in memory, and a removal wrote no record.
- **Fix.** The operator's record has its misses and the end of its last call, and a removal signs it out. The operator's phone remembers a rejected caller, so no waiting caller's address reaches the hotline's disk.
- **Cost.** A rejected caller who dials again waits for another operator for two minutes.
- **Tests.** `TestOperatorsMissesAndWrapUpSurviveARestart`, `TestRemovedOperatorStaysSignedOut`, `TestRejectedCallerRingsNeitherAfterARestartNorInANewCall`.
