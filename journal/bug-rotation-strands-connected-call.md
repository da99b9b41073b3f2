# A connected call lost its signaling after an outage during a key rotation

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** One party was absent for the 2 minutes of a rotation of the lighthouse keys. Both then saw a silent peer for good, and no hang-up arrived.

**Cause.** The peer handles are sealed under those keys, and only a message that a handle has routed renewed them.

**Fix.** After a change of keys during the call and 80 s without a record from the peer, each PROBE and HANGUP also goes by identity. It is wrapped in an invite
fragment that can neither ring nor cause a push, and its delivery carries a new handle.

**Rejected.** Keeping retired keys at the lighthouses would keep a seized key valid.

**Cost.** Such a call sends an invite's frame every 10 s while its peer is silent, which can delay the acknowledgment of that identity's login by 7 s.
Both phones need this version. Without a caller ID only the caller can repair the call.

**Test.** `TestHangupArrivesAfterAnOutageDuringALighthouseKeyRotation` in `scenario`.
