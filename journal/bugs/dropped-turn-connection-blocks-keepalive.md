# A call stayed on a TURN connection that was silently dropped

- **Found by** an independent tester of the SIP gateway (a model).
- **Symptom.** A firewall dropped the TCP connection that carried a gateway's RTP. The call had no audio 180 s later, although a new connection would have worked.
- **Cause.** RTP filled the send buffer in about 8 s, so the write of the next keepalive blocked. The TURN library starts its timeout only after the write.
- **Fix.** A permission request that has not returned after 10 s closes the connection, and the call moves to a new allocation.
- **Rejected.** A deadline for each write: concurrent writers share one deadline, so each would extend that of the blocked one.
- **Cost.** None for a request that is written at once, which already fails after 7.8 s.
- **Test.** `TestPermissionRequestFailsOnAConnectionThatBlocksWrites`, in virtual time. Its first version hung without the fix instead of failing, because a wait for the mutex of
  `net.Pipe` stops the virtual clock.
