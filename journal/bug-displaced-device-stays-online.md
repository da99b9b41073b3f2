# Open: displaced device stays online

- **Found by** an independent tester of the SDK (a model).
- **Trigger.** The old device loses packets during a takeover.
- **Symptom.** It shows `online` for minutes.
- **Cause, by reading.** The notice is sent once.
- **Fix.** None yet.
- **Test.** None yet.
