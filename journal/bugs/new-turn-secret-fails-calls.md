# The documented replacement of the TURN secret failed calls

**Found by** an independent tester of the SIP gateway (a model).

**Symptom.** After the last step, online phones used the old credential for up to a keepalive interval, and each call got 503.

**Cause.** The procedure removed the old secret once the routers had the new one. A phone learns of it only at its next keepalive, and no failure made it ask sooner.

**First attempt.** The procedure kept both secrets for 2 more minutes. `ReportICEServerFailure` asks a portal for the directory at once, so an earlier removal failed a phone's first call only.

**Fix.** A wait in the manual fixes nothing. `GetICEServers` now first asks the portals for their directory version, and fetches the directory and a credential if that is newer.

**Cost.** It takes one round trip, and two small packets each way. If no portal replies in 2 s, it returns the credential that it has. Phones of 569f4cb still need the wait.

**Tests.** `TestFirstCallAfterANewTURNSecretGetsANewCredential` and `TestReportedFailureOfATURNServerAsksAPortalAtOnce` in `client`.
