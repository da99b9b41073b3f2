# A portal lost its public certificate without a usable error

- **Found by** an independent tester of field failures (a model).
- **Symptom.** A renewed certificate was discarded on a full disk, an empty account key stopped all renewals, a failed validation was logged without its reason, and a `Retry-After` was ignored.
  `mist status` and the alerts showed none of that.
- **Cause.** `autocert` runs renewals on its own timer and drops their errors. It replaces a validation's error, and writes its files without a sync.
- **Fix.** The portal drives each order through `x/crypto/acme`, the client below `autocert`, which returns the authority's errors. It serves a new certificate at once, and repeats a failed write every 5 s.
  It replaces a damaged key or certificate, but no account key that it cannot read. The standing error is in the log, in `mist status` and in `MistWebSocketCertificateFails`.
  CertMagic and lego were not chosen: each adds many modules and its own storage layout, and the files of `autocert` would have needed a migration.
- **Cost.** The files keep their names and formats. A restart forgets a `Retry-After`, and on a full disk it still orders a certificate that is due, now with an error in the log.
- **Tests.** `TestRateLimitIsReportedAtOnce`, `TestErrorHasTheReasonOfAFailedValidation`, `TestEmptyAccountKeyIsReplacedOrReported`, `TestCertificateThatCannotBeStoredIsServedAndStoredLater`,
  `TestCertificateAndAccountOfAutocertAreUsed`, `TestPortalObtainsAndRenewsItsCertificate`.
