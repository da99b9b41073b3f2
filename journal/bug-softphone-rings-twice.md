# Open: softphone rings twice

- **Found by** an independent tester of field failures (a model).
- **Trigger.** A ringing softphone registers with a new Call-ID.
- **Symptom.** It rings twice for one attempt.
- **Cause, by reading.** The registration counts as another softphone.
- **Fix.** None yet.
- **Test.** None yet.
