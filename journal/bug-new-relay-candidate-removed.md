# A phone with an older directory removes the candidates of a new TURN server

**Found by** an independent tester of the SDK (a model). It is open.

**Symptom.** After a TURN server is added, a callee that has slept meanwhile gets the offer without its only candidate. So can an awake phone, until its next keepalive.

**Cause.** The filter takes a relay that the phone's directory does not list for a direct candidate, and the invite overtakes the download.

**Partial fix.** `GetPeerDescription` filters an invite's or answer's description at each call, so it has the candidate once the directory has arrived.
An application that reads it earlier, as the SIP gateway does, still loses the candidate. So do messages and the offers of updates.

**Failed attempt.** Delaying the call's events until the directory was current [made a superseded device ring](bug-directory-check-delays-ring.md), and was reverted.

**Rejected.** Passing every candidate of the type `relay` would let a caller name any address.

**Untried.** The core could leave such an invite undecided during a download, and ring at the caller's next transmission, whose deadline it checks.

**Tests.** In `client`: `TestPeerDescriptionGainsTheCandidateOfANewTURNServerWithTheDirectory`, and
`TestCandidateOfANewTURNServerReachesAPhoneWithAnOlderDirectory`, which is expected to fail.
