# Retransmissions marked a phone at its portal

**Found by** an independent tester of privacy (a model). If a caller went silent and the callee rejected or hung up, one dump of a portal
up to 114 s later gave the callee's address: 56 of 144 samples, and 0 of 1,080 idle ones. The retries of phones whose lighthouse group
was down marked them alike.

**Cause.** Each frame created a quota slot under the attachment's delivery ID, for 3 s. By the code, it also created a repair entry for its
delayed acknowledgment, and a registration left its cost under a hash of the address in the limiter.

**First fix, which was partial.** Every attachment has a quota, which starts each window at the limit plus noise of 0 to 126. A portal acknowledges a
retransmission at once, except an invite's. A limiter records sources only while it limits. A second tester (a model) then found each
repetition in a link's retained frames (36 of 320 samples over UDP), and in the socket's byte count (68 of 320 over WebSocket).

**Fix.** The phone no longer repeats to a silent peer. The peer's lighthouse ([at first its own](hangup-lost-after-close.md)) confirms a retransmitted closing message, and
the phone then stops 4 s after the first transmission. A phone in a call sends a heartbeat to a portal after 3 s without a packet, and
probes the peer when packets resume after a gap. The ended call answers that probe. The tester's searches then found 0 of 320 samples over
each transport.

My first version missed the gap if a handshake's response ended it, and 5 of 48 calls then lasted until the regular probe. Now 96 of 96 real
calls ended within 5 s of an outage of 10 to 30 s (`TestHangupArrivesSoonAfterAnOutageAtAnyPhaseOfTheKeepalives`).

| Option that was not built | Why not |
| --- | --- |
| The lighthouse repeats the message. | One frame from a caller would then mark a silent callee at its portal for a minute. |
| The peer probes every 10 s. | Each probe crosses seven routers, and a heartbeat only reaches the portal. |
| Erase each trace sooner. | A frame in transit, and a socket's count, would still mark a share of the samples. |

**Cost.** A phone in a call exchanges two small packets with a portal every 3 s. If all copies are [lost unnoticed](end-of-call-arrives-late.md), or if the peer runs 569f4cb, the peer learns of the end at its next regular probe, within 60 s.

A portal accepts up to 126 more frames of a class per window, unless the attachment exceeded its quota in the previous one. An exact limit
in the first window is impossible without a mark: state that decides how many more frames pass also tells a dump how many have passed.
Lighthouses keep exact limits.

**What remains.** A phone repeats for up to 2 minutes while it gets no receipt: with a lighthouse of 569f4cb, or while either party's group
is down. [Retries of a registration](group-outage-marks-phones.md) mark a phone in the same way. While a portal limits, it holds 8 bits of a hash of each recent sender's
address, now [only for seconds](overloaded-portal-keeps-address-hashes.md). One frame takes a quota below the limit once in 4,096 windows.

**Failed attempt at the remainder.** With a limit of 4 s that needs no receipt, six tests lost or delayed a hang-up after an uplink's loss, among them
`TestHangupArrivesAfterAnUplinkLoss`. A phone cannot tell that loss from a group's outage. `TestEndOfACallIsNotRepeatedWhileThePeersGroupIsDown` is expected to fail.

**Tests.** `TestEndOfACallIsNotRepeatedToASilentPeer`, `TestHangupIsRepeatedUntilTheLighthouseHasForwardedIt`,
`TestRetransmissionCreatesNoStateThatNamesItsSender`, `TestQuotaOfARetransmittingPhoneIsDistributedLikeAnIdleOne`.
Built into 569f4cb, `mist audit` marks 8 of 8 such callees over WebSocket and 5 to 8 over UDP (`TestLeaksOfSilentPartiesAndRegistrationsAreFound`).

**Later.** A phone stops the repetitions once its portals [report an outage](../group-outage-notice.md). The expected failure now covers only a group that fails at the hang-up.
