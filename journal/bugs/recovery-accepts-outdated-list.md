# `recover` accepted an outdated revocation list

- **Found by** a model that read the code, and confirmed by a test.
- **Symptom.** With a `revocations.update` older than the one that the bundles name, `recover` reported success without a warning. The state could then lack the
  revocations that only the newer list has.
- **Cause.** Any list with a valid signature counted as the lighthouses' list.
- **Fix.** `recover` refuses lists that are all older than the version in a bundle. The error also gives the steps for a list that was never submitted.
- **Limit.** No bundle shows a list that was signed after the last topology. Lighthouses refuse a later list that lacks its entries.
- **Test.** `TestRecoveryRefusesAnOutdatedRevocationList`.
