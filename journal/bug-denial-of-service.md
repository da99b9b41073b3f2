# Open: denial of service

- **Found by** a review of the journal and the documents (a model).
- **Trigger.** A seized router, outsiders or members exhaust key generations, attachments or a callee's invites (read in the code).
- **Symptom.** Calls or logins are denied.
- **Cause, by reading.** The limits are shared, or chosen by the sender.
- **Fix.** None yet.
- **Test.** None yet.
