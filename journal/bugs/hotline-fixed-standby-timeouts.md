# A distant standby never took over, and a displaced instance took the identity back

- **Found by** an independent tester of the hotline (a model).
- **Symptom.** With a round trip of 0.5 s over WebSocket there was no takeover. After `--login`, the healthy instance displaced its successor. Once, in a rush, a standby had not taken over after 50 s.
- **Cause.** The last check had 3 s for a login from cold, and a call had 6 s although a new instance is fenced for up to 8.3 s. By reading, it also took `overload` for a sign of life, although a rush uses up a dead hotline's quota too. Seven rushes of 130 to 200 calls a second did not reproduce that, so no test covers it.
- **Fix.** The timeouts follow the measured checks and batches. An instance that may be new gets 9 s more. The standby keeps the silent call open, and `overload` counts as no answer unless the other instance ends that call.
  Each instance learns the other's standby address, whose call it never defers.
- **Cost.** A standby that starts alone, or whose active instance has shut down, takes over 9 s later.
- **Tests.** `TestDistantStandbyTakesOver`, `TestDisplacedInstanceWaitsForTheFenceOfItsSuccessor`.
