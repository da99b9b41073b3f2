# Open: gateway offer answer errors

- **Found by** an independent tester of the SIP gateway (a model).
- **Trigger.** A callee refreshes a SIP session, or TURN fails during an ACK's answer or a hold.
- **Symptom.** An invalid answer, an outdated SRTP key or one-way audio.
- **Cause, by reading.** The gateway's offer and answer exchange mishandles these cases.
- **Fix.** None yet.
- **Test.** None yet.
