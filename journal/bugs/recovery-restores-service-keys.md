# `authority recover` brought back seized issuer and push keys

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The operator replaced the issuer's or the push gateways' key, restored the authority and its topology file from before that,
recovered and published. Every command succeeded. The seized key was valid again, and the current one was not.

**Cause.** `Reconstruct` copied both from the backup, and merged the routers' lineage, so routers saw no rollback. It also dropped
`OldestDirectoryVersion`, so the next bootstrap file accepted every directory ever signed.

**Fix.** A lighthouse's view has an optional `KeyHistory` with the generations. Recovery also finds the issuer's by deriving keys until they
match the view's, which works for views without the field. An issuer that was removed after the backup needs a new generation.
The push seed was random, so no backup could reproduce it. A new one derives from the authority's member seed and a salt in the view.
A random seed is kept only if it derives the view's request key; otherwise recovery discards it and says so.
`publish` refuses a lower push `key_generation`, as it did for the issuer. The oldest directory is the oldest that the bundles have in use.

**Cost.** A stolen backup, with a lighthouse's view, now yields later push keys, as it already yielded later issuer keys.
Lowering the push generation no longer replaces the keys.

**Rejected.** Always creating new push keys at a recovery: no suspended phone would ring until it woke by itself.

**Tests.** `TestRecoveryKeepsTheIssuerKey`, `TestRecoveryKeepsThePushKey` and `TestRecoveryKeepsOldDirectoriesInvalid` in `test/operations`.
