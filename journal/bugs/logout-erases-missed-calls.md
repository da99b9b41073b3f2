# `mist phone` acknowledged calls that it had not shown

- **Found by** an independent tester of the clients (a model).
- **Symptom.** `mist phone logout` erased all waiting missed calls. A call whose event `incoming` could not be written was never reported.
- **Cause.** The logout screened every caller with `VerdictIgnore`, which acknowledges the record. The console let the read from `Incoming` acknowledge a call.
- **Fix.** The logout defers. The console acknowledges a call after its output has taken the event. The bindings treated an unknown verdict as `VerdictIgnore`, and now defer.
  The other uses of `VerdictIgnore` follow the user's own blocks, except the probe's, whose phones have no user.
- **Cost.** A kill between the event and the acknowledgment reports the call again, as `unconfirmed`.
- **Tests.** `TestLogoutCommandLeavesCallsForTheNextLogin`, `TestCallIsReportedLaterIfTheOutputFails`.
