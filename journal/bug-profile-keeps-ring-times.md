# Open: profile keeps ring times

- **Found by** an independent tester of the SDK (a model).
- **Trigger.** A phone quits or suspends after a call.
- **Symptom.** `state.json` keeps the ring times.
- **Cause, by reading.** Only a running phone erases them.
- **Fix.** None yet.
- **Test.** None yet.
