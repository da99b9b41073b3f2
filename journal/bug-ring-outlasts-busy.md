# A callee kept ringing after its caller had got busy

- **Found by** an independent tester of the mobile bindings (a model), in a burst of calls to one phone. A developer (a model) reproduced it, and found the second cause in the code.
- **Symptom.** Of 900 simultaneous calls to a phone with room for all, 65 rang for over 8 s after their callers had `busy` for overload. In simulation 278 did.
- **First cause.** The callee rang for more calls than its quota of in-call frames and its send queue could answer, so their RINGING was lost. The lighthouse refused the
  callers' retransmissions, and a refused caller sends nothing more. Those rings lasted until the callee's own check, after 13.5 s.
- **Fix.** While another call rings, an invite gets no response and no verdict if the phone has sent 300 records in about 3 s, or its send queue is full. Its retransmission rings or is refused.
- **Second cause.** Further invites could evict a refusal from the 512 remembered verdicts. A late copy then rang, under a second session that the caller cannot open, so nothing but
  the timeout ended that ring.
- **Fix.** The phone also remembers each refusal that it has sent, for 20 s. It sends at most 50 a second.
- **Cost.** No frame. A phone starts at most 300 rings in 3.5 s, and an invite that it has left unanswered is not shown as missed.
- **Open.** If the network loses RINGING and a router refuses the retransmission, the call still rings for 13.5 s, or until it is answered. With `DeferRinging` the callee sends nothing, so such
  a call stays until the application confirms it, or until its timeout. The caller has one outcome, and cannot connect.
- **Not built.** A CANCEL after each refusal. It is routed like an invite, so the limit that refused the retransmission refuses it too, and it would add invites during an overload.
- **Tests.** `TestBurstLeavesNoRingAfterBusy`, `TestInviteBeyondTheQuotaRingsAtALaterTransmission`, `TestInviteDoesNotRingWhileTheSendQueueIsFull`, `TestRefusedInviteDoesNotRingAfterItsEviction` and
  `TestRingEndsAtItsTenureCheckAfterBusyAndALostResponse`. `TestRingEndsSoonAfterBusyAndALostResponse` is expected to fail.
