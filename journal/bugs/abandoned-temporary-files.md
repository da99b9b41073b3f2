# A killed writer left a temporary file with old keys

**Found by.** Reading the code (a model).

**Symptom.** A router that is killed while it saves its bundle leaves a temporary copy, which outlasted every later key
rotation.

**Cause.** Only profiles ever removed temporary files.

**Fix.** Each write removes the abandoned temporary files of its target. A live writer holds a lock on its own, so
concurrent writers do not disturb each other. This applies to Unix.

**Cost.** One directory listing for each write.

**Test.** `TestWritePrivateRemovesOnlyAbandonedTemporaryFiles` in `textfile`.
