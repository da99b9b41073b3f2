# The issuer looked healthy while its disk hung

- **Found by** an independent tester of the operators' tools (a model).
- **Symptom.** While `fdatasync` blocked, invitations and renewals failed, but `mist status` and the alerts reported no problem.
- **Cause.** Pings were answered from flags that only the blocked goroutine set.
- **Fix.** The reply to a ping also checks how long the current use of the database has lasted. After 15 s it reports `storage_error`, and the issuer logs that.
- **Cost.** Another command that locks the database for that long is reported too. The issuer answers no request meanwhile.
- **Tests.** `TestPingReportsATransactionThatHangs`.
