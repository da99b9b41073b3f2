# A restricted phone that had lost its portals searched every region

- **Found by** an independent tester of the SDK (a model). It was a regression.
- **Symptom.** A spare relay was removed, and revoked one publication later. A phone with `Options.Region` installed a file that lacked its region, and attached to other regions.
- **Cause.** The authority counted a router that had left the topology as a portal that it could not name, so phones dropped their portals. A phone without portals of its region then searched as at its first login.
- **Fix.** The authority records that it knew such a router's level. After its first login, a restricted phone whose region is unlisted searches no listed portal, also if a retired key has signed its stored directory.
- **Cost.** After a retired authority key, over 64 revoked portals, or the revocation of an unknown router or of a removed unlisted portal, such a phone is `unreachable` until it has a file that lists its region.
- **Tests.** `TestRestrictedPhoneWaitsForAFileThatListsItsRegion`, `TestOnlyARevocationOfUnknownScopeEndsThePortalsOfOlderDirectories`.
