# Open: recovery keeps stale floor

- **Found by** an independent tester of the registry (a model).
- **Trigger.** `lighthouse recover` runs after the absent member ran briefly.
- **Symptom.** The group does not resume.
- **Cause, by reading.** The second member keeps that member's report as its floor.
- **Fix.** None yet.
- **Test.** None yet.
