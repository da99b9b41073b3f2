# One process showed a call as missed, and another of the same device then rang

- **Found by** the explorer, with seeds 9012274 and 9017348 at ada4f09 (`rung-and-missed`).
- **Symptom.** A process logged in and showed a missed call. Within a second, the process that it replaced rang for that call, and ended it as `superseded`.
- **Cause.** A phone shows missed calls once its login has committed, without waiting for the fence. A delayed invite for the old process is still valid then.
- **Open.** No fix was tried. Waiting for the acknowledgment would prevent it, but a killed phone that a push wakes only briefly could then lose the call.
- **Test.** `TestCallThatASecondProcessShowsAsMissedDoesNotRingInTheFirst` is expected to fail.
