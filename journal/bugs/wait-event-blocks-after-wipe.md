# The bindings' `WaitEvent` never reported `closed` after a wipe

**Found by** an independent tester of the Java bindings (a model).

**Symptom.** After a wipe, the running phone reported `profile_changed`. Every later `WaitEvent` timed out, so the application's event loop never ended.

**Cause.** The phone of package `client` closes itself after a wipe, but only the bindings' own `Close` closed their event queue.
The forwarder could also miss the final status, if it saw the closed channels of calls first.

**Fix.** When those channels close, the forwarder queues a pending status, and closes the bindings' phone. Unread events are kept.

**Test.** `TestWaitEventReportsClosedAfterAWipe` in `client/mobile`.
