# Open: portal loss shows in log

- **Found by** a review of the journal and the documents (a model).
- **Trigger.** A portal stops.
- **Symptom.** Its phones stand out in a lighthouse's log for a minute.
- **Cause, by reading.** They all register again.
- **Fix.** None yet.
- **Test.** None yet.
