# The documented replacement of the TURN secret failed calls

**Found by** an independent tester of the SIP gateway (a model).

**Symptom.** After the last step, online phones used the old credential for up to a keepalive interval, and each call got 503.

**Cause.** The procedure removed the old secret once the routers had the new one. A phone learns of it only at its next keepalive, and no failure made it ask sooner.

**Fix.** The procedure keeps both secrets for 2 more minutes. `ReportICEServerFailure` asks a portal for the directory at once, so an earlier removal fails a phone's first call only.

**Test.** `TestReportedFailureOfATURNServerAsksAPortalAtOnce` in `client`.
