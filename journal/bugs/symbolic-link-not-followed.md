# Writes and wipes did not follow symbolic links

**Found by.** An independent tester of field failures (a model).

**Symptom.** With a link as `identity.key`, `wipe` and `encrypt` succeeded and left the plaintext key. A linked
`authority.json` lacked a revocation.

**Cause.** A rename or a removal acts on the link itself.

**Fix.** `textfile.WritePrivate` and the wipe resolve the link first. A dangling link is an error, because its target may be
on a volume that is not mounted. A profile's links to the bootstrap file and the directory are still replaced, since other
profiles may share those public files.

**Cost.** The target's directory must be writable.

**Tests.** `TestEncryptAndWipeFollowSymbolicLinks` in `client`, and `TestWritePrivateReplacesTargetOfLink` in `textfile`.
