# A ringback left before the application had the call

- **Found by** an independent tester of the README's commands (a model).
- **Symptom.** `TestSimultaneousCallersRingUpToMaxCalls` failed in 6 of 144 runs on two CPUs: 40 callers had a ringback, and `Incoming` held fewer calls.
- **Cause.** The call was late, not lost. The core wrote RINGING to the socket during a step, and the SDK queued the call when it handled that step's events.
  A callee that lost its CPU between the two let the caller see the ringback first. Every other packet had the same order relative to its step's events.
- **Fix.** The SDK holds a step's packets until it has handled the events, or closes the sockets. The intermittent test is unchanged.
- **Cost.** One copy of each packet. A packet also waits for a profile write of its own step.
- **Test.** `TestCallIsQueuedBeforeItsRingbackIsSent` in `client` reads the queue's length inside the socket's write, so it fails every time without the fix.
- **A regression of this fix.** `Suspend` could return before its last packets left: `TestSuspend` failed in 12 of 60 runs under load. It now returns after they are sent.
