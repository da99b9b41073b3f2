# encrypt beside another command replaced the contacts with zeros

**Found by.** An independent tester of the fixes (a model).

**Symptom.** `mist phone add` ran while `encrypt` committed its key file. Both succeeded, and the contacts decrypted to NUL
bytes.

**Cause.** `encrypt` overwrote the writer's temporary file before it removed it, and the writer renamed it in between.

**Fix.** It renames a temporary file before it overwrites it, so the writer's rename fails. A wipe uses the same function.

**Cost.** None.

**Tests.** `TestEndingConcurrentWritesNeverZeroesARecord` in `client`.
