# An invite carried a certificate that had been replaced

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** In the first 20 s after `rotate retire`, a member whose reissued membership had been installed beside the running phone
called a suspended phone. The callee got a push, but neither rang nor showed a missed call.

**Cause.** A running phone read its certificate only for a full registration, or at a renewal check, 30 to 90 minutes apart. Until it had
fetched the new directory it sealed invites with the old certificate, which a callee with that directory drops.
[The earlier fix](retired-authority-key-resumes.md) covered only the time after that fetch.

**Fix.** Each attempt with a caller ID reads the certificate from the profile. It goes into the invite only. Storing it in the phone's
configuration would hide the change from `SetCertificate`, and the resume handle would keep the old expiry. Registering at the
same time would tie a registration to a call. If the read fails, the invite has the registered certificate.

**Cost.** One read of a small record for each `Dial`.

**Test.** `TestInviteCarriesACertificateThatWasInstalledAfterTheRegistration` in `internal/core/phone`.
