# Open: gateway drops connected call

- **Found by** an independent tester of the SIP gateway (a model).
- **Trigger.** At the SIP gateway, a session refresh waits behind an update, a softphone stalls while another registers, or an `accept` fails.
- **Symptom.** A connected call is dropped.
- **Cause, by reading.** Each is treated as the end of the session.
- **Fix.** None yet.
- **Test.** None yet.
