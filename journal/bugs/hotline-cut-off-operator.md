# An operator behind a cut kept its hotline open

- **Found by** an independent tester of the hotline (a model).
- **Symptom.** Callers queued for an operator whom none of them could reach.
- **Cause.** Each referral failed early, and a caller's word for that counts as no miss, because it could close the hotline.
- **Fix.** The hotline's own phone tells which homes are cut off. [A probe](hotline-operators-group-down.md) covers a lighthouse group that is down.
- **Cost.** None.
- **Tests.** `TestOperatorBehindACutClosesTheHotlineUntilTheRepair`.
