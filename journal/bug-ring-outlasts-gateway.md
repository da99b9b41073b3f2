# Open: ring outlasts gateway

- **Found by** an independent tester of the SIP gateway (a model).
- **Trigger.** The SIP gateway stops, or a calling softphone restarts, during a ring.
- **Symptom.** The other side rings for a minute or more.
- **Cause, by reading.** Only connected calls are ended.
- **Fix.** None yet.
- **Test.** None yet.
