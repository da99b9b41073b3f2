# A repeated `encrypt` destroyed the records, and a failed one locked the profile

- **Found by** an independent tester of the clients (a model).
- **Symptom.** A change of the passphrase was killed, and one read failed in the retry. The retry exited with 0, and the contacts and the membership were gone for good.
  On a full disk `encrypt` failed, and the profile then opened with neither passphrase.
- **Cause.** Any error of the read of `encryption-pending` counted as "no such record", and the next commit overwrote the only copy of the previous key.
  An error after the key file's replacement looked like one before it, and opening insisted on completing the encryption.
- **Fix.** Only a missing record counts as missing. An error after the replacement is `ErrEncryptionIncomplete`, also if the failed write itself has replaced the file. Opening tries to complete the encryption, and
  otherwise reads the remaining records as they are. The creation of a profile had the first mistake for `state.json`.
- **Rejected.** Returning nil after the replacement would claim that no plaintext is left. A rollback needs the disk space whose lack caused the error.
- **A bug in the first fix,** found by a new tester (a model). A phone then ran on the incomplete profile without a warning, and its lock made `block` fail. Opening now needs no lock, and `Start` warns.
- **Cost.** While an encryption is pending, a plaintext record is accepted, as the completion always did.
- **Test.** `TestRetryOfAnInterruptedEncryptionSurvivesEachStorageError` crashes at four points, and then fails each read and write of the retry, alone and in pairs. `TestIncompleteEncryptionWarnsAndPermitsOtherProcesses` covers the second bug.
