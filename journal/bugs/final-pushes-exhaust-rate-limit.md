# Final pushes exhausted an endpoint's rate limit

- **Found by** an independent tester of fixes (a model).
- **Symptom.** After ten final pushes, the next call rang 2 s late.
- **Cause.** Each held invite had its own final push, and a gateway admits a burst of ten for an endpoint.
- **Fix.** A final push replaces those for the same callee in the next 10 s, in which the gateway regains one push. One wake releases all held invites.
- **Cost.** A call's final push can come up to 10 s earlier.
- **Test.** `TestAttemptsWithinTheRefillIntervalShareOneFinalPush`.
