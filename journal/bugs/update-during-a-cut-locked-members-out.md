# An update or a bootstrap file locked members out of their home during a cut

- **Found by** two independent testers of the operator's tools (models).
- **Symptom.** Keys were replaced on one side of a cut. A member whose phone had reached a portal there stayed `logging_in` on its own side until the repair.
  So did a regional member who installed a `bootstrap.pem` that was signed over 24 hours after a change which the region lacked.
- **Cause.** Each side activates an update alone, but a phone never returned to an older directory. The authority took every publication to be active everywhere after 24 hours.
- **Fix.** Until it has registered with a directory that replaces its keys, a phone returns to an older one that both of its portals serve. A bootstrap file gives regional members 31 days.
  Directories and files state the revocations, which neither rule undoes. A first fix without those was undone, because revoked routers could lead a phone back to a seized home. See [older directories](../older-directories.md).
- **Cost.** A bootstrap file now refuses a revoked directory at once, and no longer after 24 hours, so it works only where its update is active. Directories and files grow by 5 bytes, 9 for each revoked portal, and about 5 for each home with a revocation.
  The revocation of a listed portal now changes record 0, which adds an estimated 2.5 KB to the difference on the topology `full`.
- **Not covered.** A revocation in the member's own home or in the core still locks the member out until the region has the update.
- **Tests.** `TestUpdateInTheCoreLocksNoTravelerOutOfAHomeThatIsCutOff`, `TestCurrentBootstrapFileLocksNoMemberOutOfAHomeThatIsCutOff`, `TestNoPhoneThatKnowsOfARevocationLogsInAtTheRevokedHome`,
  `TestEachRevocationEndsTheOlderDirectoriesOfTheMembersThatItConcerns`, and those in `client/older_directory_test.go`.
