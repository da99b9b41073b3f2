# A lighthouse with a wrong year logged phones out

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** The leader's clock was 400 days ahead while phones registered again. All went offline with `denied`, for good, and a connected call ended.
- **Cause.** The leader judged a membership's expiry by its own clock alone, and a denial is final.
- **Fix.** It uses [its neighbors' time](wrong-clock-strands-phones.md) if most of them contradict its clock.
- **Test.** `TestRouterWithAWrongClockUsesItsNeighborsTime` in `internal/router`.
