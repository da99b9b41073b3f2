# Open: json console commands

- **Found by** an independent tester of the SDK (a model).
- **Trigger.** A JSON `block` has an `address` field, or `quit` follows `answer`.
- **Symptom.** The last caller is blocked, or the reply is missing.
- **Cause, by reading.** Unknown fields are ignored, and `quit` does not wait.
- **Fix.** None yet.
- **Test.** None yet.
