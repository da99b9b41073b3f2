# A rejected caller waited four minutes beside a free operator

- **Found by** an independent tester of the clients (a model).
- **Symptom.** The only operator rejected a caller, whose next ring came after 240 s instead of 120 s. A new call after 110 s rang at 230 s.
- **Cause.** The operator's phone [remembers rejections](hotline-operator-state-in-memory.md), and the hotline takes each refusal for a new one. An idle phone did not notice that an entry had expired.
  The hotline remembered a rejection only for one request, so it referred the member's next call to a phone that had to refuse it.
- **Fix.** The phone checks the expiry. The hotline also remembers a rejection by the caller's address, and refers no call or callback of that member to the operator until it expires.
  A short delay after each refusal without a ring was not chosen, because a blocked caller would then wake a sleeping operator at that interval.
- **Cost.** A rejected caller's address stays in the hotline's memory for two minutes. It never reaches the disk or the standby, so a restart or takeover [can still extend a rejection](../../docs/known-issues.md#hotline-operators).
- **Open regression.** An independent tester of the clients (a model) found that a caller whom the operator has just unblocked now waits for the rest of those two minutes, because the phone refuses a blocked caller with `declined` too.
  The hotline has that result from the caller, so a separate one would reveal the block. A fix needs a report from the operator's phone. `TestNewCallOfAnUnblockedCallerRingsAtOnce` is expected to fail.
- **Tests.** `TestDeclineExpiresWithoutAStepOfThePhone`, `TestNewRequestOfARejectedCallerWaitsOnlyForTheRestOfTheRejection`, `TestRejectionOfAWithheldCallerDelaysNoOtherCall`, `TestMediaRejectionDelaysNoNewCall`.
