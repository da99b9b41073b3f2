# One lost abandon, or two lost packets of a suspension, left an attachment that showed the callee

- **Found by** a developer (a model), as the remainder of [an earlier fix](delayed-handshake-marks-callee.md).
- **Symptom.** A portal that missed both the shortened lease and the detach of a suspension kept the attachment for up to 164 s, beside that of the next wake.
  A delayed handshake whose abandon was lost lasted for over 10 s after the call.
- **Cause.** The phone assumed that the shortened lease had arrived, and so saved no predecessor. It sent each abandon once.
- **Fix.** A keepalive carries the lease to the portal that does not forward the suspension, and its reply precedes the suspension's. An attachment whose long lease may still stand becomes a predecessor.
  That includes one which a long suspension has proved again. Each abandon leaves three times, and once more with the detaches if copies remain.
- **What else was considered.** Saving every attachment as a predecessor needs no packet, but would let a dishonest portal test the previous address of every wake. It can still do that to a phone whose keepalive it has ignored.
  A portal could count the initial lease from the initiation's timestamp. That may be 3 s wrong, which would leave an honest phone one second for its proof.
- **Cost.** One more packet for each suspension that follows a proof. A call between sleeping phones has 46.4 access packets instead of 44.4. An abandoned handshake costs two more packets of 10 bytes.
- **What remains.** If all three abandons are lost, only the initial lease ends the handshake. It must cover a round trip of 3.5 s and a lost proof, so no fixed lease ends within 10 s of the call after every delay.
  A push that takes 9 s also shows its callee after those 10 s, by the wake itself. The phone would have to ignore slow pushes, and so lose the calls whose callers still wait. Nothing was built for that.
- **Tests.** `TestWakeAfterALostSuspensionLeavesOnlyItsOwnAttachments`, `TestWakeAfterAConfirmedSuspensionRequestsNoNeighbors`, `TestDelayedHandshakeExpiresInTimeIfItsAbandonIsLost`.
