# The revocation of a global spine locked members out of their own home during a cut

- **Found by** an independent tester of the operators' tools (a model), who refuted part of the reason for which this had been listed as a limit.
- **Symptom.** A member who installed the new bootstrap file stayed `logging_in`, although no key of its home had changed, and members without the file still called each other.
- **Cause.** A revoked global spine or lighthouse ended the whole directory for every phone.
- **Fix.** The revocations also state the last version that concerns the members of regional homes. Such a member keeps an older directory without the keys of all global spines and lighthouses, so it sends nothing that a revoked router can open.
  Abroad it waits for a newer directory, as before. A phone that does not know the new field still refuses the whole directory.
- **Cost.** One optional field. A running phone that installs such a file still ends its calls, and logs in again.
- **Tests.** `TestRevocationInTheCoreLeavesARegionalMemberOnlyTheKeysOfTheHomes`, `TestMemberWithoutTheKeysOfTheCoreUsesOnlyItsHome`.
