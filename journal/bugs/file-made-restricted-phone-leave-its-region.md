# A bootstrap file made a restricted phone contact other regions

- **Found by** an independent tester of the operators' tools (a model). It was a regression.
- **Symptom.** After a global spine had been replaced, a phone with `Options.Region` installed a file that lacked its region. It then attached to another region, although its own portals ran. The first file after the upgrade did the same to a phone that had missed a publication.
- **Cause.** One version stated both which directories a revocation had ended, and which might list a revoked portal that no file names. The phone dropped the portals of every ended directory.
- **Fix.** `Revocations.OldestPortalVersion` states the second. It rises only for a router of unknown level, an overflow of the list, a retired authority key, or an earlier release that had revoked any router. Keeping the chosen region's portals in every case would have led phones to seized ones.
- **Cost.** Directories and files grow by about 2 bytes. Where that version rises, a restricted phone [needs a file that lists its region](restricted-phone-failed-open.md).
- **Tests.** `TestRestrictedPhoneSearchesOnlyItsRegionAfterARevocationAboveThePortals`, `TestOnlyARevocationOfUnknownScopeEndsThePortalsOfOlderDirectories`.
