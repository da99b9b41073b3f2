# A renewal showed a woken phone's address while the issuer was down

- **Found by** an independent tester of privacy (a model), in the dumps of real portals.
- **Symptom.** With the issuer down and a renewal due, one call left unregistered attachments at the addresses of all 8 sleeping callees for minutes, and at none of 30 idle phones.
- **Cause.** The first check of a process ran also in a wake for a push, and started a second phone with two attachments of its own. Only the issuer's reply marked them as registered, and a cancelled renewal sent no detach.
- **Fix.** A registered phone sends the request through the attachments of its binding, by a route with its own keys. It gives up [after about 5 s](renewal-times-out-in-thin-queue.md), so the wake ends soon. Only a hotline's offline standby, which no push reaches, still uses a second phone.
  A phone that changes its portals without changing its address now detaches from the old ones.
- **Rejected.** Renewing only at the daily resume fails, because the SDK cannot tell that from a push. A stored time of the next check would still fall on a call.
- **Cost.** An attempt has four transmissions in place of two minutes of them, so a failed one is repeated after about 15 minutes in place of an hour. A phone's state has 8 more bytes.
- **Test.** `TestRenewalUsesTheAttachmentsOfTheWake`.
