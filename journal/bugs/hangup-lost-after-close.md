# A hang-up was lost if its sender closed, and late after an outage

**Found by** an independent tester of recent fixes (a model). With the peer in an outage of 10 s, `HangUp` returned nil after 4 s. After
`Close`, the peer stayed connected for good. After an outage of 6 s of the peer's region, or of 8 s of its lighthouse group, the end took 57 s.
A hang-up in the sender's own outage, followed by `Suspend`, took 55 s.

**Cause.** [The fix of a leak](retransmissions-mark-phone.md) stopped the repetitions 4 s after the sender's own lighthouse had a route.
The peer asked only after an outage of its access link, and only a running phone could answer. `Suspend` discarded the call after 3 s,
even if no copy had left the phone.

**Fix.**

- `Close` starts a new tenure if any end is unconfirmed, so the peer's next message gets `gone`.
- The receipt comes from the peer's lighthouse. A receipt that ends an outage starts the 4 s again.
- A phone in a call probes when its portal reports a recovery or a brief outage of the region's uplink.
- `Suspend` keeps an ended call until the access link works, and then for up to 3 s.

`Close` does not repeat the closing message, as the tester suggested. Its arrival would tell a silent caller, long after the call, when a
portal holds a trace of the callee. Probing at a recovery in the advice alone failed in 4 of 6 connected calls after an outage of 6 s: a
relay reports a fault only once it has lasted 4 s.

With real routers, all 70 ends of the tester's script then arrived. Between upgraded phones they took at most 2 s longer than the outage,
or 5 s after a group's.

**Cost.** `Close` with an unconfirmed end takes one registration and at most 3 s, where it took 1 s. That peer sees `gone` in place of the
reason. A receipt crosses between two lighthouse groups. During a brief outage each call of the region probes up to every 4 s. Two optional
fields and a health report of zero are new. While the peer's lighthouse runs 569f4cb there is no receipt, and the leak remains.

**Tests.** `TestUnconfirmedEndArrivesAfterCloseOrLogout`, `TestPeerThatMissedAHangupLearnsOfItAfterClose`,
`TestEndArrivesSoonAfterAnOutageBeyondTheSendersLighthouse`, `TestHangupDuringTheSendersOutagePrecedesItsSuspension`,
`TestCloseSendsNothingToASilentPeerAndNoRegistrationAfterAConfirmedEnd`. [Three cases remain](end-of-call-arrives-late.md).
