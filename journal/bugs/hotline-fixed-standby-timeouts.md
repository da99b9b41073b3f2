# A distant standby never took over, and a displaced instance took the identity back

- **Found by** an independent tester of the hotline (a model).
- **Symptom.** With a round trip of 0.5 s over WebSocket there was no takeover. After `--login`, the healthy instance displaced its successor. In a rush, a standby took `overload` for a sign of life.
- **Cause.** The last check had 3 s for a login from cold, and a call had 6 s although a new instance is fenced for up to 8.3 s. A dead hotline's quota of invites is used up like a live one's.
- **Fix.** The timeouts follow the measured checks and batches. An instance that may be new gets 9 s more. The standby keeps the silent call open, and `overload` counts as no answer unless the other instance ends that call.
  Each instance learns the other's standby address, whose call it never defers.
- **Cost.** A standby that starts alone, or whose active instance has shut down, takes over 9 s later.
- **Tests.** `TestDistantStandbyTakesOver`, `TestDisplacedInstanceWaitsForTheFenceOfItsSuccessor`.
