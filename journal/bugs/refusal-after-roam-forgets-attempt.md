# A caller forgot an attempt that was refused after a roam

- **Found by** a developer (a model), who read the code after one callee in a run with starved routers got no outcome. Its caller had reconnected during the attempt, and got `overload`.
- **Symptom.** If the callee's response arrived more than 30 s later, the caller did not reply, so `Answer` would wait without end.
- **Cause.** A roam resets the count of transmissions. A refusal of the next one then seemed to show that none had been admitted, and the caller kept the keys only for `CallLinger`.
- **Fix.** The invite remembers the reset. Such an attempt waits for `RefusalGrace`, and keeps its keys like any other that may have rung.
- **Test.** `TestAttemptRefusedAfterARoamKeepsItsKeysForALateCallee`. The run's record has no transmissions, so it does not prove that this was its cause.
