# Open: quoted contact parameters

- **Found by** an independent tester of the SIP gateway (a model).
- **Trigger.** A SIP Contact has quoted strings.
- **Symptom.** A 400, or doubled quotes.
- **Cause, by reading.** The parser and the registrar disagree on quotes.
- **Fix.** None yet.
- **Test.** None yet.
