# A TURN server that was down delayed the ring or the answer by 5 s

- **Found by** an independent tester of field failures (a model).
- **Symptom.** With one of two servers unreachable, a gateway's first call through it rang or connected after 5 s.
- **Cause.** The gateway gave a server that had sent nothing as long as one that was in the middle of an allocation.
- **Fix.** While a server is silent, its next URL starts after 250 ms and a round trip. The next server starts once the last URL has had 1 s and three round trips for a first byte, which a server at any distance meets.
  A result of the earlier server then counts only if the later one fails, so a stall of the access link starts no race that the nearer server would win.
- **Options tried.** A race of two servers would choose by distance, which the peer sees in the relay address. Probes between calls would show every idle phone's address to the servers.
- **Cost.** The delay is 1.3 s with two URLs, once in 5 minutes. Without UDP, a call is set up 0.75 s sooner. A server that responds and then stalls still takes 4 s or more.
- **Tests.** `TestServerThatIsDownDoesNotDelayTheAllocation`, `TestMostDistantServerIsNotTakenForSilent`, `TestStallOfTheAccessLinkDoesNotFavorTheNearServer`.
