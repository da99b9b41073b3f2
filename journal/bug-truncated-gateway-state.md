# Open: truncated gateway state

- **Found by** a review of the journal and the documents (a model).
- **Trigger.** The SIP gateway's state file is truncated.
- **Symptom.** Its registration and a pending BYE are lost.
- **Cause, by reading.** The file has no second copy.
- **Fix.** None yet.
- **Test.** None yet.
