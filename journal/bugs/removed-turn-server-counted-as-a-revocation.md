# The removal of the last TURN server or push gateway counted as a revocation

- **Found by** an independent tester of the directory (a model).
- **Symptom.** The members of that home refused all older directories, and so were locked out during a cut.
- **Cause.** The removal raises the generation of the secret, and every change of a generation counted.
- **Fix.** Only a generation that the operator raises counts.
- **Cost.** To revoke the key of the last gateway, the operator publishes a higher generation before the removal.
- **Tests.** `TestEachRevocationEndsTheOlderDirectoriesOfTheMembersThatItConcerns`.
