# Open: full uplink gives timeout

- **Found by** a review of the journal and the documents (a model).
- **Trigger.** The callee's uplink is full.
- **Symptom.** The caller gets `timed_out`, not `busy`.
- **Cause, by reading.** A refusal there would show the callee's region.
- **Fix.** None yet.
- **Test.** None yet.
