# Open: turn allocation mismatch

- **Found by** an independent tester of the SIP gateway (a model).
- **Trigger.** coturn answers the gateway with 437.
- **Symptom.** The call fails.
- **Cause, by reading.** The allocation is not retried from another port.
- **Fix.** None yet.
- **Test.** None yet.
