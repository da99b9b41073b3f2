# A lighthouse with a slow clock issued expired TURN credentials

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** Phones logged in while the leader's clock was 3 days behind. The TURN server answered them with 401, also after the correction.
- **Cause.** A credential's expiry came from the leader's clock alone, and a phone keeps a credential for up to 18 hours.
- **Fix.** The lighthouse uses [its neighbors' time](wrong-clock-strands-phones.md) if most of them contradict its clock.
- **Test.** `TestRouterWithAWrongClockUsesItsNeighborsTime` in `internal/router`.
