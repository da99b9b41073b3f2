# A lighthouse's wrong clock raised alerts about healthy services

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** With one lighthouse 10 minutes ahead, `MistServiceFails` fired for the issuer and a push gateway, which both worked.
- **Cause.** The check compared their clocks with the system's, while requests use the one that the neighbors correct.
- **Fix.** The check uses the corrected clock.
- **Test.** `TestServicesAreComparedWithTheRoutersWallClock`.
