# Open: secret in json log

- **Found by** an independent tester of the SDK (a model).
- **Trigger.** An application logs a `Secret` as JSON.
- **Symptom.** The log has the passphrase.
- **Cause, by reading.** The type hides its value only from text formatting.
- **Fix.** None yet.
- **Test.** None yet.
