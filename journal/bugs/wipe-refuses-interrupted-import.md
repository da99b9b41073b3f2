# A wipe left the private key of a killed import

**Found by.** An independent tester of the SDK (a model).

**Symptom.** After `mist phone import` was killed, a temporary file held the plaintext key. `wipe` reported that there was
no identity, and erased nothing.

**Cause.** Only `identity.key` marked a directory as a profile, and an import writes it last.

**Fix.** The empty file `profile-incomplete` marks the directory during a creation or a wipe. A temporary key file or
`encryption-pending` counts too, which covers what earlier releases left of a key. A wipe that fails keeps the marker, so it
can be repeated.

**Cost.** One more write and removal for each creation and wipe.

**Tests.** `TestWipeErasesTemporaryKeyOfKilledImport` and `TestFailedImportIsWipedOrReplaced` in `client`.
