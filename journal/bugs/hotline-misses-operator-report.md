# A hotline missed an operator's last report

- **Found by** an independent tester of the hotline (a model).
- **Symptom.** An operator who suspended during a restart of the hotline counted as busy for 150 s. One who logged out kept the hotline open.
- **Cause.** A suspension waited only 3 s for the report, and a logout sent none.
- **Fix.** A pending report is a phase of the suspension, and a logout first reports a sign-out. The 150 s count from the report, so a restart no longer begins them anew.
  An operator whose hotline is down for the whole wait still counts as busy for that long.
- **Cost.** While its hotline is down, an operator's suspension takes up to 60 s, as documented. Its logout takes up to 1 s longer.
- **Tests.** `TestRestartDoesNotExtendAnOperatorsCall`, `TestSuspendWaitsForTheReportDuringARestart`, `TestOperatorWhoLogsOutClosesTheHotlineUntilItsNextLogin`.
