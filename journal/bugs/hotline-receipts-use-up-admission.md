# Receipts of callback requests used up a hotline's admission

- **Found by** an independent tester of the clients (a model).
- **Symptom.** With eight requests a second, a tenth of the callers timed out after 80 s.
- **Cause.** Each request returned as a receipt after about 22, 67 and 157 s, and each receipt counted as a new caller. Only the steady state had a budget.
- **Fix.** The hotline gives each receipt an interval that grows with the pending callbacks, and receipts no longer count toward the pace of callers.
- **Cost.** With more than 83 pending callbacks, a phone first returns its receipt later than 30 s, but still within 30 minutes. The verdict has 4 more bytes.
- **Tests.** `TestReceiptsOfARushOfCallbackRequestsTakeFewCalls`.
