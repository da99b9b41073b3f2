# An abandoned long invite was not shown, and blocked `Suspend`

- **Found by** an independent tester of histories (a model).
- **Symptom.** The caller vanished before the wake. `Suspend` failed until the attempt's timeout.
- **Cause.** An acknowledged, incomplete invite counted as a call, and expired without a report.
- **Fix.** A suspension waits a few seconds for the caller of a stale one, and then shows it as missed.
- **Test.** `TestAbandonedLongInviteIsMissedAndPermitsASuspension`.
