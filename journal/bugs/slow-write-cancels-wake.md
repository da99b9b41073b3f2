# A `Resume` that timed out behind a slow write did not wake the phone

- **Found by** one failure of `TestPhoneReturnsAfterSuspendAndResumeTimedOutInAnOutage` on a busy machine. 64 repetitions on one CPU passed, and a step of 300 ms gave the same failure.
- **Symptom.** `Resume` returned its context's error, and the phone stayed suspended. The documentation says that a wake continues.
- **Cause.** `Login` and `Resume` do nothing with a context that has ended. They checked that only after they had waited for the phone's mutex, which a write of the state holds.
- **Fix.** If the context was active at the call, a sleeping phone wakes, without a takeover.
- **Test.** `TestWakeContinuesIfItsContextEndsDuringASlowWrite` in `client`.
