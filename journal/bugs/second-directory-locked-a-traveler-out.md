# A traveler who fetched two directories was locked out during a cut

- **Found by** an independent tester of the directory (a model).
- **Symptom.** The phone refused the directory of its own side, although nothing was revoked.
- **Cause.** It remembered the last directory that it had fetched before the keys changed, not the last one with which it had registered.
- **Fix.** The profile keeps the version of the last registration.
- **Cost.** The first registration after each new directory writes that record once more.
- **Tests.** `TestFallbackVersionIsThatOfTheLastRegistration`.
