# A CANCEL before the held invite suppressed the missed call

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** A push arrived, but neither a ring nor a missed call.
- **Cause.** One kind of tombstone meant cancelled, ignored and shown.
- **Fix.** They are three verdicts. An invite that meets the first is shown as missed.
- **Test.** `TestCancelAfterLostDeliveriesLeavesAMissedCall`.
