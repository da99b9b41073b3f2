# A second bootstrap file erased the portals of the first

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** A blocked member installed two files, of which only the first had a portal that worked. The phone stayed `unreachable`.
- **Cause.** The installation overwrote the profile's file, so its portals were lost unless the phone had downloaded a directory in between.
- **Fix.** The profile's file also holds up to seven earlier files of the same network, also after an import. Each file names the revoked portals, and the phone omits those from all files and from its directory.
  A first fix without that list was undone, because 9 of 20 new phones then contacted a revoked portal.
- **Cost.** The record grows to eight times its size. A revocation that concerns all members, or a file of release 8bd45e4d, still ends the files of lower versions.
- **Tests.** `TestBootstrapFileKeepsThePortalsOfEarlierFilesOfItsNetwork`, `TestNoSourceOfPortalsKeepsARevokedOne`, `TestFileOfARetiredKeyRevokesNothing`.
