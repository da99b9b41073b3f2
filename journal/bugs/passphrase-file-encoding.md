# A passphrase file in another encoding locked its owner out

- **Found by** an independent tester of field failures (a model).
- **Symptom.** `encrypt` accepted a file in Windows-1252. The same words, typed or in UTF-8, were then a wrong passphrase.
- **Cause.** The bytes of the file were used unchecked.
- **Fix.** Every command that sets a new passphrase refuses one that is not UTF-8. One that is already in use still opens, exports and imports its profile.
- **Cost.** None.
- **Tests.** `TestPassphraseFileInAnotherEncodingLocksNobodyOut`, `TestPassphraseThatAnEarlierReleaseAcceptedStillOpensItsProfile`.
