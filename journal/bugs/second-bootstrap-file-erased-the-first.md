# A second bootstrap file erased the portals of the first

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** A blocked member installed two files, of which only the first had a portal that worked. The phone stayed `unreachable`.
- **Cause.** The installation overwrote the profile's file, so its portals were lost unless the phone had downloaded a directory in between.
- **Fix.** The profile's file also holds the seven previous files of the same network. They supply only portals, and a later directory removes those as it does for the current file.
- **Cost.** The record grows to eight times its size. An import adopts only the current file.
- **Tests.** `TestBootstrapFileKeepsThePortalsOfEarlierFilesOfItsNetwork`.

## The fix was undone

A new tester (a model) showed that a new file then no longer removed revoked portals: 9 of 20 new phones contacted one, and none did with the release. The test is expected to fail.
A file would have to name the portals that it revokes.
