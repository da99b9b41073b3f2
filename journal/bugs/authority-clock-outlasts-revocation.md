# A membership from an authority with a wrong clock outlasted its revocation

- **Found by** an independent tester (a model), as a lead. A developer reproduced it.
- **Symptom.** `issue-member` ran with a clock 2 years ahead. The member was revoked with the right clock, and the entry expired 23 months before the certificate.
- **Cause.** The state recorded only the longest lifetime, and counted it from the revocation. A probe's memberships had the same defect.
- **Fix.** Both commands record the latest expiry before they output a certificate, and new entries last 30 days beyond it.
- **Rejected.** Refusing a date far after the last publication. The authority is offline, and may rightly publish nothing for months.
- **Cost.** `issue-member` writes the state up to once a day, and then waits up to 10 s for its lock. One wrong date lengthens all revocations until that certificate's expiry.
- **Limit.** Earlier releases recorded no expiry, and a restored backup may lack one. `--earlier-days` must cover such a certificate.
- **Tests.** `TestRevocationOutlastsAMembershipFromAClockAhead` and `TestIssueMemberNeedsTheLockOnlyForAnUnrecordedExpiry` in `cmd/mist`.
