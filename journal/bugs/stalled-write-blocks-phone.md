# A stalled write during `Suspend` blocked the whole phone

- **Found by** an independent tester of the clients (a model).
- **Symptom.** While the storage stalled for 25 s, no call rang, and `Suspend` ignored its context.
- **Cause.** The lifecycle waited for the write within a step, under the phone's mutex. Every operation also waited for the saver without its context.
- **Fix.** The write is the last phase of `suspending`, and a step of its own ends it. A cancellation, `Resume` or `Dial` wakes the phone meanwhile. An operation abandons its wait 1 s after its context has ended.
- **Cost.** None. `Close` still waits for the write, because it releases the profile's lock.
- **Tests.** `TestSuspendHonorsItsContextWhileAWriteStalls`.
