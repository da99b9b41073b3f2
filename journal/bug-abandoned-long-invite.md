# Open: abandoned long invite

- **Found by** an independent tester of client records (a model).
- **Trigger.** A caller with a long description vanishes before the wake.
- **Symptom.** No missed call is shown, and `Suspend` fails until the timeout.
- **Cause, by reading.** The incomplete invite stays in the call table.
- **Fix.** None yet.
- **Test.** None yet.
