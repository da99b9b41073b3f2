# A caller whose age report was refused got `timed_out`, not `busy`

**Found by** an independent tester of the core (a model), in a login storm of 40,000 simulated phones.

**Symptom.** 57 calls to suspended phones were shown as missed while the caller still waited, and then ended as `timed_out`.

**Cause.** After a slow wake the invite is stale, and rings only with the caller's age report. That travels as an invite, so overloaded routers
refuse it. The callee stops asking after about 5 s, shows the call and suspends. The caller ignored every refusal after the callee's first response,
also that of a requested fragment. The report also had no access tag, so a portal's refusal named no call.

The history records no refusals. This cause was derived from the code and from the delay between wake and missed call, and reproduced in a test.

**Fix.** The report has a tag. After such a refusal the caller keeps transmitting, and ends with `busy` 7 s after it or after the callee's latest query.
An acknowledgment of fragments withdraws the refusal.

**Rejected.** Exempting reports from admission would let any caller bypass it. The usual grace of 0.6 s would end calls that the next query saves.

**Cost.** A callee that stays awake could have rung for a retransmission more than 7 s after the refusal.

**What remains.** A report that [starved routers](starved-routers-drop-hangups.md) drop without a refusal still gives `timed_out`.

**Tests.** `refused_report_test.go` in `internal/core/phone`.
