# Open: udp read error

- **Found by** an independent tester of the SDK (a model).
- **Trigger.** A socket from `Options.ListenPacket` returns one read error.
- **Symptom.** Calls time out while the phone shows `online`.
- **Cause, by reading.** The socket's reader returns at any error.
- **Fix.** None yet.
- **Test.** None yet.
