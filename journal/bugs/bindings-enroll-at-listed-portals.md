# The bindings enrolled at listed portals, and printed a secret

- **Found by** an independent tester of the clients (a model).
- **Symptom.** An application with `UnlistedOnly` sent its enrollment to listed portals, if its profile had a bootstrap file. A Go program that logged a `mobile.Secret` printed the passphrase.
- **Cause.** `Enroll` took no options. Package fmt calls no method of an unexported field.
- **Fix.** `EnrollWithOptions` takes the phone's options, and so does `enroll` of the SDK for browsers. The secret is held by a function, which fmt cannot open.
- **Tests.** `TestEnrollmentKeepsToUnlistedPortals`, `TestSecretIsNeverPrinted`.
