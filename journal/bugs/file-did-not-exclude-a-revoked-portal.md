# A bootstrap file did not keep a phone from a revoked portal

- **Found by** an independent tester of the directory (a model).
- **Symptom.** A phone with the new file sent packets to a portal that was unlisted, removed before its revocation, revoked by release 8bd45e4d, or revoked right after a recovery. The last case also ended all older directories.
- **Cause.** The file lacked the digests of those portals, and a phone kept the portals of a directory that a revocation of unknown scope had ended. A recovery left the static keys of portals empty.
- **Fix.** A file names unlisted and removed portals too, and a recovery restores the static keys. After a revocation for all members, a phone uses only the portals of the files from after it. A retired region in which it stays for a call loses its revoked portals too.
- **Cost.** A file grows by up to 64 digests of 8 bytes. A phone whose directory is ended needs a reachable portal in its file or links.
- **Tests.** `TestBootstrapFileNamesRevokedPortalsThatAreUnlistedOrRemoved`, `TestPortalThatIsRevokedAfterARecoveryEndsNoDirectory`, `TestRetiredRegionKeepsNoRevokedPortal`, `TestNoSourceOfPortalsKeepsARevokedOne`, `TestPhoneWithoutADirectoryAvoidsTheRevokedPortalsOfItsLinks`, `TestFileFromBeforeARevocationOfUnknownScopeAddsNoPortal`.
