# A busy callee ignored new calls for 4 s after a restart

- **Found by** an independent tester of the clients (a model), with the SDK and with SIPp.
- **Symptom.** After 512 rings and a restart, the first new call rang. Further attempts of the next 4 s neither rang nor were shown as missed.
- **Cause.** [Saved arrival times are rounded up](profile-keeps-ring-times.md), so a restored call seemed to have arrived at the restart.
  Its eviction then refused every attempt that could be as old.
- **Fix.** The eviction uses two tighter bounds: the time at which the record was saved, and the first acknowledgment of a later tenure, as the age rule does.
- **Cost.** 8 bytes of memory for each remembered call.
- **Remainder.** Attempts that started within 7 s of a suspension were still refused. [A second fix](wake-with-full-memory-ignores-calls.md) covers them.
- **Tests.** `TestCallsRingAfterARestartWithAFullMemory`, `TestCallsRingAfterAWakeWithAFullMemory`, `TestHorizonLimitAppliesOnlyToAttemptsThatHadRung`.
