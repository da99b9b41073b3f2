# An abandoned long invite was not shown, and blocked `Suspend`

- **Found by** an independent tester of histories (a model).
- **Symptom.** The caller vanished before the wake. `Suspend` failed until the attempt's timeout.
- **Cause.** An acknowledged, incomplete invite counted as a call, and expired without a report.
- **Fix.** A stale one expires after a few seconds of silence, and is shown as missed. The suspension waits for that.
- **Test.** `TestAbandonedLongInviteIsMissedAndPermitsASuspension`.
