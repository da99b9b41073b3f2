# Open: slow clock prevents renewal

- **Found by** a review of the journal and the documents (a model).
- **Trigger.** A phone's clock is far behind (read in the code).
- **Symptom.** It never renews its membership.
- **Cause, by reading.** Renewal follows the phone's clock.
- **Fix.** None yet.
- **Test.** None yet.
