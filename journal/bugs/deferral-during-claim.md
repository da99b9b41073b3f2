# A `VerdictDefer` during a claim rang the call or ended it

- **Found by** an independent tester of the fixes for calls (a model).
- **Symptom.** The callee's link failed as an invite arrived, and `ScreenCall` then returned `VerdictDefer`. The call rang at its grant. If a fetch returned the paused claim first, the caller got `gone`.
- **Cause.** The screening at the grant had no case for a deferral, and a fetch took a claim that could not resume yet for one that never would.
- **Fix.** A deferral at the grant pauses the claim, and the caller's next message repeats the screening. After a fetch the phone repeats it every second, and a suspension waits for that, as for a deferred report.
  The same now holds for a fetched claim that waits for a crossed attempt.
- **Cost.** A caller that has its ringback transmits every 10 s, so the ring can follow the deferral's end by that long. If a deferral outlasts the attempt after a fetch, the phone releases the record at the attempt's timeout.
- **Tests.** `TestClaimRingsOnlyAfterItsDeferredScreening`, `TestDeferredClaimOfAVanishedCallerIsReportedBeforeTheSuspension`.
