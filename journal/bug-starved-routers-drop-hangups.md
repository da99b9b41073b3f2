# Open: starved routers drop hangups

- **Found by** a review of the journal and the documents (a model).
- **Trigger.** Routers lack CPU time.
- **Symptom.** Hang-ups take over 60 s, and attempts time out without `busy`.
- **Cause, by reading.** A starved portal drops every class.
- **Fix.** None yet.
- **Test.** None yet.
