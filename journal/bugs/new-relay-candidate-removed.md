# A phone with an older directory removed the candidates of a new TURN server

**Found by** an independent tester of the SDK (a model).

**Symptom.** After a TURN server is added, a callee that has slept meanwhile gets the offer without its only candidate. So can an awake phone, until its next keepalive.

**Cause.** The filter takes a relay that the phone's directory does not list for a direct candidate, and the invite overtakes the download.

**Partial fix.** `GetPeerDescription` filters an invite's or answer's description at each call, so it has the candidate once the directory has arrived.
An application that reads it earlier, as the SIP gateway does, still lost the candidate. So did messages and the offers of updates.

**Failed attempt.** Delaying the call's events until the directory was current [made a superseded device ring](directory-check-delays-ring.md), and was reverted.

**Rejected.** Passing every candidate of the type `relay` would let a caller name any address.

**Fix.** Data that names an unlisted relay starts a check: a heartbeat asks the portals for their directory version, and a newer one is downloaded. Meanwhile the core leaves
an invite undecided, so only a later fragment, whose deadline it checks, causes the ring. If the caller's retransmissions have become rare, an AGE_QUERY asks for one.
Without any, the call is missed. The SDK holds back answers, updates and messages, which no fence covers.

**Cost.** Such an invite rings at least one retransmission later, 350 ms. After 2 s without a portal's reply, or 10 s without the directory, the candidate is still removed.
A caller can cause heartbeats to the callee's portals, as any ringing call does.

**Tests.** `TestCandidateOfANewTURNServerReachesAPhoneWithAnOlderDirectory` in `client`, and `postponed_verdict_test.go` in `internal/lab/scenario`.
