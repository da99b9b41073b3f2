# A callee kept ringing after its caller had got busy

- **Found by** an independent tester of the mobile bindings (a model), in a burst of calls to one phone. A developer (a model) reproduced it, and found the second cause in the code.
- **Symptom.** Of 900 simultaneous calls to a phone with room for all, 65 rang for over 8 s after their callers had `busy` for overload. In simulation 278 did.
- **First cause.** The callee rang for more calls than its quota of in-call frames and its send queue could answer, so their RINGING was lost. The lighthouse refused the
  callers' retransmissions, and a refused caller sends nothing more. Those rings lasted until the callee's own check, after 13.5 s.
- **Fix.** While another call rings, an invite gets no response and no verdict if the phone has sent 300 records in about 3 s, or its send queue is full. Its retransmission rings or is refused.
- **Second cause.** Further invites could evict a refusal from the 512 remembered verdicts. A late copy then rang, under a second session that the caller cannot open, so nothing but
  the timeout ended that ring.
- **Fix.** The phone also remembers each refusal that it has sent, for 20 s. It sends at most 50 a second.
- **Cost.** No frame. A phone starts at most 300 rings in 3.5 s. The first fix [lost delayed invites](delayed-invite-is-never-shown.md).
- **Open.** If the network loses RINGING and a router refuses the retransmission, the call still rings for 13.5 s, or until it is answered. With `DeferRinging` the callee sends nothing, so such
  a call stays until the application confirms it, or until its timeout. The caller has one outcome, and cannot connect.
- **Failed attempt.** The refused caller sends CANCEL 3 s later, in the next quota window. It was run in simulation against a callee with `DeferRinging` that confirms no call:

  | Variant | Stale calls after a burst of 900 | Stale calls after 100 calls/s for 12 s | Calls that then still wait at both phones |
  | --- | --- | --- | --- |
  | No CANCEL | 508 | 798 | 85 |
  | CANCEL until it is refused | 88 | 423 | 62 |
  | CANCEL again 3 s after each refusal | 0 | 64 | 53 |

  The first variant also made `TestRingEndsSoonAfterBusyAndALostResponse` pass. Neither was kept. CANCEL is routed like an invite, so the same limit refuses it, and it displaces new
  calls. Its cost at overloaded routers was not measured. The second variant can also send frames to the callee over 10 s after the attempt, which would mark it at its portal.
- **Not built.** Ending a deferred call when its retransmissions stop. The callee cannot tell a refused caller from one with an outage, and silence must not end a call.
- **Tests.** `TestBurstLeavesNoRingAfterBusy`, `TestInviteBeyondTheQuotaRingsAtALaterTransmission`, `TestInviteDoesNotRingWhileTheSendQueueIsFull`, `TestRefusedInviteDoesNotRingAfterItsEviction` and
  `TestRingEndsAtItsTenureCheckAfterBusyAndALostResponse`. `TestRingEndsSoonAfterBusyAndALostResponse` and `TestDeferredCallEndsSoonAfterBusy` were expected to fail until
  claims and [end records](../end-records.md): an admitted attempt now sends a CANCEL that the leader does not refuse.
