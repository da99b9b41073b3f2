# A registration waited for a notice that no portal would send

- **Found by** the explorer, in 1 of 1,400 seeds with regional homes. It needs no home.
- **Symptom.** A phone stayed unregistered for 6 minutes after its lighthouse group had returned.
- **Cause.** A request pauses while a portal reports a group's outage, and resumed only when that same attachment reported a change. Only one portal had reported the outage, and the
  phone replaced it before the return.
- **Fix.** Any advice resumes the request if no attachment reports an outage.
- **Test.** `TestLossOfTheOnlyPortalThatReportedAnOutageEndsTheWait`.
