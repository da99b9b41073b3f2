# On a slow disk, a roam never completed

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** With 4 to 6 s per fsync, a phone stayed `reconnecting` after a roam. Its hang-up did not arrive, and calls did not ring.
- **Cause.** The phone took a step of 5 s or more for a suspend of the system, and replaced its sockets. Since
  [each registration request is saved](stale-backup-shows-rung-call.md), the next request caused another such step.
- **Fix.** The time that a step takes by Go's monotonic clock, which stops during a suspend, no longer counts.
- **Second symptom.** With 1 s per fsync or more, a `Close` just after a roam spent its timeouts in that write, and the peer got `gone` after 55 s instead of a hang-up.
- **Second fix.** The timeouts of `Close` run only while the phone can use the network. Each excludes up to 30 s of writes.
- **Cost.** On such a disk, `Close` takes longer by the remaining writes of the roam.
- **Rejected.** With a write outside the mutex, the request either waits for it all the same, or can commit unsaved, which [hides a missed call](login-hides-missed-call.md).
- **Tests.** `TestSlowWriteIsNotTakenForASystemSuspend` and `TestCloseAfterARoamHangsUpDespiteASlowDisk` in `client`.
