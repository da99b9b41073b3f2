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

**What that left.** `gone` needs a handle that opens, so a call stayed connected if the absent party restarted. The same tester saw the six PROBEs run out: the
callee of an anonymous call stayed cut off after an outage of 185 s, and a returning phone spent its six in 8 s, while its peer was paused.

**Second fix.** The party that is present still probes while both keys are valid. Its repeated PROBEs now ask the lighthouses to seal its handle again. The reply does not
depend on the recipient's state, and keeps the handle's minute of issue, so `gone` still ends after 15 minutes. The PROBEs by identity are 10 s apart.

**Its cost.** After a change of keys, each PROBE to a silent peer draws one reply for up to 15 minutes. There are two new optional fields, which both lighthouses must know.
The holder of a seized key can have a forged reply handle renewed before that key is erased; the threat model lists what it permits.

**What remains.** The absent party cannot renew. It stays connected if its peer's tenure ends meanwhile, or if an anonymous caller hangs up meanwhile. If both were absent,
the call depends on the six PROBEs. A reply by the new tenure would show any member that the identity is online. A token that limits this reply to former peers
would need an expiry that outlasts a restart, and the core has no wall clock. That was not built.

**Third fix.** A later tester (a model) showed that an anonymous call was also stranded if its callee had been absent for 15 minutes when the keys rotated: the handle was too old
for renewal, and the six PROBEs were spent during the absence. An older handle is now renewed too. It keeps its epoch and its minute of issue, so it expires as it would have
without the rotation, and draws no `gone`. The replies to PROBEs now last until then. `TestAnonymousCallSurvivesARotationAfterALongAbsenceOfItsCallee` failed before.

**Two failed attempts.**

| Attempt | Gain | What it broke |
| --- | --- | --- |
| End the call with `gone` if six PROBEs by identity bring neither a response nor a new handle | The call ends after the peer's restart. | It drops a live call if both parties missed the rotation and return at different times, against P5. Two tests fail, such as `TestCallSurvivesIfBothPartiesMissARotationAndReturnMinutesApart`. |
| After a rotation, an anonymous caller repeats an unconfirmed HANGUP every minute while it keeps the call's keys | The callee gets the hang-up within a minute of its return. | A callee that stays silent draws 14 frames instead of none through the anonymous caller's portals, at times that it knows. Receipts exist to prevent that trace. |

**Tests.** `handle_repair_test.go` in `internal/lab/scenario`. [End records](../end-records.md) have fixed the `Close` and the anonymous hang-up.
`TestCallEndsAtAPartyThatWasAbsentDuringARotationAndItsPeersRestart` is expected to fail.

**Fixed** later by [queries](../call-queries.md), which replace the PROBEs by identity. That test passes.
