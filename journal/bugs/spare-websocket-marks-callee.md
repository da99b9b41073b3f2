# A wake left spare WebSockets, which marked the callee

- **Found by** an independent tester of the operators' tools and of seized routers (a model).
- **Symptom.** For 12 to 35 s after a call, a portal had a socket with the callee's IP address that no attachment named. No idle phone has one, so that broke P4. It took a first WebSocket that needed over 2 s to open.
- **Cause.** A search opens two more connections every 2 s, and closed only those of the other regions. The connection of an abandoned handshake stayed too.
- **Fix.** While an attachment works, the phone closes each connection to another portal 2 s after its last use.
- **Cost.** A later replacement of a portal cannot use a spare connection.
- **Tests.** `TestSlowSearchLeavesNoSpareWebSocket`.
