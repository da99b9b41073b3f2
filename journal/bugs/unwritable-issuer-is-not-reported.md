# An issuer that could not write its database was not reported

- **Found by** an independent tester of the operator's tools (a model), with a file system that became read-only.
- **Symptom.** Every redemption failed, but `mist status` exited with 0, and no alert fired.
- **Cause.** The issuer answers the lighthouses' pings without a transaction, and stops only for an outdated or damaged database.
- **Fix.** After a failed transaction its replies carry an optional field, which lighthouses report with the cause `storage_error`. The issuer then tries an empty
  transaction twice a second. A failed request is reported for 3 minutes or until one succeeds, because a full disk may still take an empty transaction.
- **Cost.** The report can outlast the repair by those 3 minutes. An idle issuer notices the fault with its next request. Lighthouses of 569f4cb do not report it.
- **Test.** `TestPingReportsAnUnwritableDatabaseUntilItIsRepaired` fails without the fix.
