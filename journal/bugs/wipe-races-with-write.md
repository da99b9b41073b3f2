# A write beside a wipe brought the contacts back

**Found by.** A review of the journal and the documents (a model).

**Symptom.** `wipe` reported success beside a slow `mist phone add`. All contacts remained, and a second wipe was refused.

**Cause.** A writer checked the key file and then wrote. The whole wipe could fall between the two.

**Fix.** A writer creates its empty temporary file before it checks the key. The wipe destroys the key, then the temporary
files, then the records, so either the check fails, the rename fails, or the record is erased. A lock was rejected, because
a stopped writer would block the wipe. For an application's `Storage`, a mutex orders the wipe with the writes of the same
process.

**Cost.** A writer that starts after the wipe and is killed at once can leave an empty file.

**Tests.** `TestWipeBetweenCheckAndWriteLeavesNoRecord` and `TestWipeLeavesNoRecordOfConcurrentWriters` in `client`.
