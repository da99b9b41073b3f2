# The backoff of a lost wake outlasted the attempt that had caused it

- **Found by** the developers. One attempt of a roll call in `sleeping-overload.toml` [timed out without a ring](../stalls.md), and its callee got the report 4.7 s later.
- **Symptom.** In scenarios, routers dropped a callee's wake for 9 s. An attempt of 15 s then timed out in half of them, and the report followed up to 4 s later.
  The history of the original run was not kept, so that it had this cause is not proven.
- **Cause.** A push continued a wake only if that had been refused. After a loss, the next handshake or request waited for up to 8 s, although further pushes showed that a caller was waiting.
- **Fix.** For 9.5 s after a push, a wake repeats its request at least every 3 s, like that of a caller. A push also limits the wait for an unanswered handshake to 3.5 s, except on a thin link.
- **Cost.** Such a wake sends a request every 3 s instead of every 4 or 8 s, and up to one more pair of handshakes for each push.
- **Limit.** The caller still gets no `busy` if routers refuse or lose the wake until its timeout, because that reply would show the callee's region.
- **Tests.** `TestPushEndsTheBackoffOfAWakeThatWasLost`. Three runs of the workload just before this fix, on a shared machine, had no such attempt, so it cannot confirm the fix.
