# Open: killed phone loses call

- **Found by** a review of the journal and the documents (a model).
- **Trigger.** A killed phone wakes late, and is killed again within 2 s.
- **Symptom.** The call neither rings nor shows as missed.
- **Cause, by reading.** The report waits in memory, and the invite is erased.
- **Fix.** None yet.
- **Test.** None yet.
