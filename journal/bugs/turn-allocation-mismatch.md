# A 437 from coturn failed the call

- **Found by** an independent tester of the SIP gateway (a model).
- **Symptom.** Of calls in quick succession through a healthy coturn with only a UDP URL, about 1 in 100 failed.
- **Cause.** coturn keeps a released allocation for about 1 s. A new socket that drew the same source port got 437, which the client took for a failure of the server.
- **Fix.** The client tries up to three sockets, as RFC 8656, 7.4 asks. It reads the code from the packet, because pion reports a 437 to the first request as a missing nonce.
- **Cost.** One more round trip for such a call.
- **Test.** `TestAllocationMismatchIsRetried`.
