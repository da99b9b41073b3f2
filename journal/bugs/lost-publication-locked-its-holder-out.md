# The file of a lost publication locked its holder out

- **Found by** an independent tester of the directory (a model).
- **Symptom.** After a recovery the member refused the current directory, also with the current file.
- **Cause.** A phone keeps the revocations of earlier files, whose versions a recovered authority uses again.
- **Fix.** A file states the last recovery. The versions of an earlier file from before that recovery are lowered to the first one after it, so its revocations still end the directories that existed.
  Trusting the last installed file would let an old file undo a revocation, and so would the signing time after one publication with a wrong clock.
- **Cost.** A file shows when the authority was last recovered. If the operator repeats a lost revocation only in a later publication, the phone accepts the directories in between.
- **Tests.** `TestFileOfALostPublicationEndsOnlyTheDirectoriesBeforeTheRecovery`, `TestBootstrapFileStatesTheLastRecovery`.
