# Open: candidate batch

- **Found by** an independent tester of the SDK (a model).
- **Trigger.** One message has several trickled candidates of a component.
- **Symptom.** The peer gets all, and learns of the phone's transports.
- **Cause, by reading.** `AdmitMessage` selects only among single candidates.
- **Fix.** None yet.
- **Test.** `TestBatchPassesOneCandidateOfAComponent`, which is expected to fail.
