# Open: cancel hides missed call

- **Found by** an independent tester of the SDK (a model).
- **Trigger.** A CANCEL reaches a waking phone before its invite.
- **Symptom.** No missed call is shown.
- **Cause, by reading.** A tombstone does not tell a cancelled call from a shown one.
- **Fix.** None yet.
- **Test.** None yet.
