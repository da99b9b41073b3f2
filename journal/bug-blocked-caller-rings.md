# Open: blocked caller rings

- **Found by** an independent tester of the SDK (a model).
- **Trigger.** `Storage` fails after `SetBlocked`.
- **Symptom.** A blocked caller rings.
- **Cause, by reading.** An unreadable contact book blocks nobody.
- **Fix.** None yet.
- **Test.** None yet.
