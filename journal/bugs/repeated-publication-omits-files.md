# A repeated `publish` omitted the files of the failed one

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `publish` failed on a full disk. The repeated command succeeded without the new router's bundle or `revocations.update`, so a revoked member still called.

**Cause.** The state is saved before the outputs, so that no version is signed twice. The next publication took the saved version for a delivered one.
`publish` after a failed `sign` or `publish-revocations` had the same fault.

**Fix.** The saved state marks the publication and the list as unwritten, with what the routers held before and the changes to print. A second save
clears the marks once all files are durable. A publication that finds them starts from that predecessor, and signs the list again.

**Rejected.** Writing the outputs first would let two different updates have one version. Temporary files and renames leave the same gap for a kill.

**Cost.** One more write of `authority.json` for each publication. A failed one uses up a version number.

**Test.** `TestRepeatedPublicationWritesTheOutputsOfTheFailedOne` in `test/operations`.
