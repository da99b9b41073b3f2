# A new passphrase kept the record key

**Found by.** An independent tester of the SDK (a model).

**Symptom.** An old key file with its passphrase opened the records that were written after the change.

**Cause.** `Encrypt` replaced only the key file's encryption, so that the change was one atomic write.

**Fix.** It draws a new record key. The marker `encryption-pending`, which that key encrypts, holds the previous one until every
record is rewritten, so the next open completes the change after a crash. Writes that have passed their check of the key file
are ended first, because they would use the previous key.

**Cost.** A copy of a single record from before the change no longer opens. The old key file still gives the identity itself.
Only this release completes an interrupted change.

**Tests.** `TestChangeOfSecretReplacesTheRecordKeyDespiteCrashes` and `TestChangeOfSecretBetweenCheckAndWriteLosesNoRecord` in
`client`.
