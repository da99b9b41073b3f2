# A connected call lost its signaling after an outage during a key rotation

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** One party was absent for the 2 minutes of a rotation of the lighthouse keys. Both then saw a silent peer for good, and no hang-up arrived.

**Cause.** The peer handles are sealed under those keys, and only a message that a handle has routed renewed them.

**Fix.** After a change of keys during the call and 80 s without a record from the peer, six PROBEs and each HANGUP also go by identity. Each is wrapped in an invite
fragment that can neither ring nor cause a push, and its delivery carries a new handle.

**Rejected.** Keeping retired keys at the lighthouses would keep a seized key valid.

**Cost.** Such a call sends an invite's frame every 10 s for a minute, which can delay the acknowledgment of that identity's login by 7 s.
Both phones need this version. Without a caller ID only the caller can repair the call.

**A regression.** The first fix had no limit. A tester of it (a model) saw the PROBEs pass the portals of the peer's next login every 10 s without end,
although that device had no call. They now stop after a minute, as the invites of an unanswered attempt do.

**What remains.** `gone` needs a handle that opens. So the call stays connected if the peer's tenure ends meanwhile, or if a caller without a caller ID
hangs up during the callee's outage. A reply by the new tenure would show any member that the identity is online. No other fix was tried.

**Tests.** `TestHangupArrivesAfterAnOutageDuringALighthouseKeyRotation` and `TestProbesDoNotFollowAPeerToItsNextLoginWithoutEnd`.
`TestCallEndsAfterItsPeerRestartsAcrossAKeyRotation` is expected to fail.

**The cost of the limit.** The same tester saw the six PROBEs run out. After an outage of 185 s, the callee of an anonymous call stays cut off, and so
`TestAnonymousCallSurvivesALongOutageOfItsCalleeAcrossAKeyRotation` is expected to fail. Other calls stay silent if the peer is paused at the return, but their hang-ups arrive.
