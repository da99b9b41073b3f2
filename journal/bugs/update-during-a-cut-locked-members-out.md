# An update or a bootstrap file locked members out of their home during a cut

- **Found by** two independent testers of the operator's tools (models).
- **Symptom.** Keys were replaced on one side of a cut. A member whose phone had reached a portal there stayed `logging_in` on its own side until the repair.
  So did a regional member who installed a `bootstrap.pem` that was signed over 24 hours after a change which the region lacked.
- **Cause.** Each side activates an update alone, but a phone never returned to an older directory. The authority took every publication to be active everywhere after 24 hours.
- **Fix.** A directory that replaces keys which the phone needs is final only once the phone has registered with it. Until then the phone returns to an older one, down to the last that it has used,
  if both of its portals serve that. Bootstrap files and portal links have a second oldest version for regional members, which allows for a cut of 30 days.
- **Options.** Signing each home's part of the directory separately would need no return, but changes the format for every phone, and would let a cut delay the news of a seized key.
  Listing the previous keys in the directory would let one seized portal select them at any time. One longer period for all members would weaken those with a global home.
- **Cost.** Two seized portals can return a phone to replaced keys between its download and its registration. They could have withheld the directory anyway.
  A new regional member accepts a directory that was replaced up to 31 days before its file was signed.
- **Not covered.** A bootstrap file still refuses the region's directory if an authority key was both added and retired during the cut. It also locks a global member out
  if an update has been submitted only inside the region for over 24 hours.
- **Tests.** `TestUpdateInTheCoreLocksNoTravelerOutOfAHomeThatIsCutOff`, `TestCurrentBootstrapFileLocksNoMemberOutOfAHomeThatIsCutOff`,
  `TestOlderDirectoryIsFetchedOnlyIfBothPortalsAnnounceAPermittedOne`, `TestRegistrationAndUnchangedKeysEndTheAcceptanceOfOlderDirectories`.

## The fix was undone

A new tester (a model) kept revoked routers running, and showed three ways in which the fix led a phone to a seized home, where the release refused: a member who had stored the new directory abroad, a phone that had never
registered, and a bootstrap file issued five days after the revocation. A phone could not tell a rotation from a revocation, and a seized region has both of a phone's portals. A leak is worse than a lockout, so the fallback and the 31 days
are gone, and both tests are expected to fail. The next attempt must version each home's part of the directory, or sign into the directory the version of its last revocation, below which no phone returns.
