# Long after a loss of data, routine operations stopped waiting calls from ringing

- **Found by** an independent tester of the lighthouses' state (a model).
- **Symptom.** A group had once lost its disks, or been recovered by force. A later rolling restart, move or new disk made 20 of 20 waiting calls end as `gone`, with an `unconfirmed` report.
- **Cause.** A member dated a loss by its own start, or by the slot's acquisition, whenever a binding was flagged as restored or its own disk was new. The flag lasted until a later registration.
- **Fix.** Members tell each other since when the group has lost nothing, and whether its known losses have settled. A member reports that only with a lease from after the receiver's start, and restarts the count when both peers have restarted since its last lease.
  A move carries the source's time in the slot's record. Each member also clears the flag 130 s after that time, unless the identity has a pending record from before it.
- **Options.** One log entry that marks the loss as settled would cover only the bindings that were restored before it. Phones that were off restore theirs for days, and each would have dated the loss anew.
- **Cost.** 11 bytes in each frame between members, and a scan of the table every 2 s while it has flagged rows.
- **What remains.** If the whole group restarts at once, a call that waits for a phone whose binding is restored afterward does not ring. The group cannot tell that restart from a return to backups.
- **Tests.** `TestAttemptOutlastsRestartsLongAfterALoss`, `TestWaitingCallRingsAfterRoutineOperationsLongAfterALossOfData`. `TestRollingRestartKeepsARecentLoss` and `TestMemberThatMissesTheRollbackOfBothPeersDoesNotVouchForIt` guard against a second ring.
