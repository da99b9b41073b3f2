# An operator who suspended during an outage of the hotline stayed busy

- **Found by** an independent tester of the hotline (a model).
- **Symptom.** The operator got no caller for up to 150 s after the hotline had returned.
- **Cause.** The report of the call's end had no confirmation, and a sleeping phone repeats nothing.
- **Fix.** The hotline probes each busy operator whose report it may have missed, which wakes the phone. A trial referral would have delayed the first callers, and could ring a phone with room for two calls.
- **Cost.** One silent attempt for each busy operator after a restart, at most one a second.
- **Tests.** `TestOperatorWhoSuspendsDuringALongOutageIsFreeAfterIt`, `TestOperatorInACallIsProbedOnlyIfItsReportMayBeLost`.
