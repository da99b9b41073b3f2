# A hotline's log named operators

- **Found by** independent testers of the hotline and of privacy (models).
- **Symptom.** A title, a comment or a row without an address in the list of operators was logged whole.
- **Cause.** The hotline logged the messages that are written for a person at a terminal.
- **Fix.** It reads the list with messages that have only line and column numbers.
- **Cost.** None.
- **Tests.** `TestLogQuotesNoRowOfTheList`.
