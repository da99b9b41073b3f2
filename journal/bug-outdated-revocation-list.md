# A lighthouse with an outdated revocation list serves revoked members (open)

**Found by** a review of the journal and the documents (a model).

**Symptom.** Until a lighthouse has downloaded the list that its view names, it serves the revoked members beyond the view's newest 1,000.
`mist status` reports the missing list.

**Cause.** Only enrollments and renewals compare the list's version with the view's.

**Rejected.** The same comparison for registrations and calls. Every lighthouse would stop serving between the submission of a topology and that of its list.

**Not tried.** A view could name the oldest list that holds all revocations which it omits, so that only a lighthouse without that list refuses.

**Test.** `TestOutdatedRevocationListAdmitsNoRegistration` in `internal/core/lighthouse`, expected to fail.
