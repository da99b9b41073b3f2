# A phone with an older directory removed the candidates of a new TURN server

**Found by** an independent tester of the SDK (a model).

**Symptom.** After a TURN server was added, a callee that had slept meanwhile got the offer without its only candidate. So could an awake phone, until its next keepalive.

**Cause.** The filter takes a relay that the phone's directory does not list for a direct candidate, and the invite overtook the download.

**Fix.** At a call's first candidate on an unlisted relay, the phone asks a portal for its directory version. The call's events and messages wait until the reply and any
download have arrived, for about 5 s at most. The end of the call ends the wait.

**Rejected.** Passing every candidate of the type `relay` would let a caller name any address.

**Cost.** Such a call reaches the application one round trip later, plus the download. A candidate is still removed if the download takes longer, or the portal lacks the publication.

**Test.** `TestCandidateOfANewTURNServerReachesAPhoneWithAnOlderDirectory` in `client`.
