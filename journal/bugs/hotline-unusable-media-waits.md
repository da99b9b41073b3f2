# A caller whose media no operator could use waited for an hour

- **Found by** an independent tester of field reports (a model).
- **Symptom.** A SIP softphone stayed in the queue of a hotline whose operators all used browsers.
- **Cause.** The caller's phone reported each refusal of its media as a rejection.
- **Fix.** The phone also says that the media was the reason. The hotline ends the wait as `unsupported_media` once each signed-in operator has refused it.
- **Cost.** A new kind of message, which an earlier hotline ignores. The callers of an earlier release still wait.
- **Tests.** `TestCallFailsIfEveryOperatorRejectsItsMedia`, `TestCallerWaitsUntilEveryOperatorHasRejectedItsMedia`.
