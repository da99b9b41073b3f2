# Open: moved suspended phone

- **Found by** an independent tester of the registry (a model).
- **Trigger.** A suspended phone's slot moves.
- **Symptom.** A short call causes no push and no missed call.
- **Cause, by reading.** The move marks the phone as awake.
- **Fix.** None yet.
- **Test.** None yet.
