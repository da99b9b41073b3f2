# Open: passphrase keeps record key

- **Found by** an independent tester of the SDK (a model).
- **Trigger.** A profile's passphrase is changed.
- **Symptom.** The old passphrase with the old key file opens later records.
- **Cause, by reading.** The record key is kept.
- **Fix.** None yet.
- **Test.** None yet.
