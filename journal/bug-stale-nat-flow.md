# Open: stale nat flow

- **Found by** an independent tester of field failures (a model).
- **Trigger.** A NAT keeps a broken entry for the relays' UDP flows.
- **Symptom.** Nothing rings until a relay restarts.
- **Cause, by reading.** A redial reuses the UDP socket.
- **Fix.** None yet.
- **Test.** None yet.
