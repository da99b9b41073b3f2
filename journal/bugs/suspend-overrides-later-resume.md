# A waiting Suspend overrode a later Resume

**Found by** an independent tester of the SDK (a model).

**Symptom.** An application suspended, and resumed 0.5 s later. `Resume` returned nil, and the phone suspended 2.5 s after that.

**Cause.** `Suspend` waits for ended calls, a download and a renewal. It then noticed only a login that was still pending.

**Fix.** It gives `ErrSuspendAbandoned` if `Login` or `Resume` has been called since its start.

**Test.** `TestLaterLoginAbandonsASuspendThatWaitsForAnEndedCall` in `client`.
