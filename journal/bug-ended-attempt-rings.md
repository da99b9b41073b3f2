# Open: ended attempt rings

- **Found by** a review of the journal and the documents (a model).
- **Trigger.** The CANCEL of a call to a sleeping phone is lost.
- **Symptom.** The ended attempt rings at a later wake, and the live caller gets `busy`.
- **Cause, by reading.** A held invite counts as proof that its caller waits.
- **Fix.** None yet.
- **Test.** None yet.
