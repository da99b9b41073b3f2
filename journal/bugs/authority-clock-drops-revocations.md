# An authority with a wrong year dropped revocations

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** After two refused publications from a clock 2 years ahead, and a correct one, a revoked member logged in.
- **Cause.** Expired entries were erased, and the guard covered only one wrong publication.
- **Fix.** The state keeps expired entries, within the list's limit of 4,000,000. A publication with an earlier date restores them and writes a new list.
- **A clock that is behind** did the same, as a tester of that fix found: a new entry got an expiry in the past. An entry is now permanent if its publication is
  dated over a day before an earlier one. A clock that is behind, but after every publication, still shortens an entry by its offset.
- **Tests.** `TestRevocationWithAClockBehindDoesNotExpireEarly` and `TestRevocationReturnsAfterPublicationsWithAClockAhead`.
