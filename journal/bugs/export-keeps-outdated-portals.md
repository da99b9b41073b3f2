# An export could not log in after the portals of its bootstrap file had moved

- **Found by** an independent tester of the clients (a model).
- **Symptom.** A phone had followed the move of its portals. The import of its export stayed `unreachable`.
- **Cause.** The export held only the bootstrap file of the first installation.
- **Fix.** It also holds the cached directory, which the new device verifies like its own cache. Earlier releases ignore that block.
- **Cost.** An export grows by the directory, whose version shows roughly when the old device was last online. All phones get the same directory, so it shows no region.
- **Test.** `TestImportLogsInAtAPortalThatTheBootstrapFileLacks`.
