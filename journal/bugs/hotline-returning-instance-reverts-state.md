# A returning instance reverted a sign-in, and expelled waiting callers

- **Found by** an independent tester of the hotline (a model).
- **Symptom.** After a takeover, the failed instance's older sign-out closed the hotline, and its ends of waits gave live callers `queue_timeout`.
- **Cause.** A report that equaled a stale record wrote no revision, and an ended wait outranked every other record of its key.
- **Fix.** An operator's first report to each term writes a revision, and no merge overrides it. Each return of a caller outranks the earlier ends, and no merge ends a live session. A new presence is confirmed only once it is on the disk.
- **Cost.** One more record for each operator and returning caller after a restart. While the disk fails, an operator with a new presence repeats its report every 2 s, and gets calls without a confirmation.
- **Tests.** `TestReturningInstanceDoesNotRevertASignIn`, `TestReturningInstanceDoesNotEndTheWaitOfAReturnedCaller`, `TestStatusFailsWhileAWriteHangs`.
