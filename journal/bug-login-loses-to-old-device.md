# Open: login loses to old device

- **Found by** a review of the journal and the documents (a model).
- **Trigger.** `Login` runs while the old device restarts or wakes.
- **Symptom.** It gives `superseded`, and the old device keeps the identity.
- **Cause, by reading.** The phone compares tenures, not devices.
- **Fix.** None yet.
- **Test.** None yet.
