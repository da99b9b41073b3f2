# Open: snapshot never ends

- **Found by** an independent tester of the registry (a model).
- **Trigger.** One of two remaining lighthouses needs a snapshot over a thin link.
- **Symptom.** The group stays down.
- **Cause, by reading.** The leader steps down during each transfer.
- **Fix.** None yet.
- **Test.** None yet.
