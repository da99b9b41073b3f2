# On a slow disk, a roam never completed

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** With 4 to 6 s per fsync, a phone stayed `reconnecting` after a roam. Its hang-up did not arrive, and calls did not ring.
- **Cause.** The phone took a step of 5 s or more for a suspend of the system, and replaced its sockets. Since
  [each registration request is saved](bug-stale-backup-shows-rung-call.md), the next request caused another such step.
- **Fix.** The time that a step takes by Go's monotonic clock, which stops during a suspend, no longer counts.
- **Open.** The write still delays the request. With 1 s per fsync or more, a `Close` just after a roam uses up its timeouts, and the peer gets `gone` after 55 s instead of a hang-up.
  `TestCloseAfterARoamHangsUpDespiteASlowDisk` is expected to fail. Not tried: writing outside the mutex.
- **Test.** `TestSlowWriteIsNotTakenForASystemSuspend` in `client`.
