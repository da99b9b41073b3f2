# A running phone that was offline kept the time of its last call

- **Found by** an independent tester of the dump promise (a model).
- **Symptom.** Five minutes after a call and a logout or takeover, `state.json` still held the call's ID and the exact time of its ring.
- **Cause.** Each step of the phone erases an expired record, but a phone without sockets had no timer. The repetition of a failed write had the same gap.
- **Fix.** An offline phone sets its timer for the earlier of those two.
- **Cost.** One write by an offline or suspended phone whose process runs, about two minutes after a call.
- **A second record.** A tester of this fix (a model) found the call's ID and rounded time in the record of a suspension, in 7 of 7 running phones after five minutes.
- **Second fix.** The same timer removes the calls from that record. They also told a woken phone whether it had shown [an invite without an age](unconfirmed-age-needs-suspension-record.md),
  so the record is marked as incomplete, and the process keeps the original in memory. Every suspension's record gets the mark, which would otherwise date a call.
- **Cost.** One write about two minutes after each suspension, or at the next start.
- **Open.** A later process that wakes from a marked record does not show an invite without an age, because it could show a call twice. No later erasure avoids that, since a lighthouse's clock can stop for any time. That loss is new. It needs reboots around the lighthouses
  and wrong wall clocks, while the trace needed no fault. `TestErasedRecordShowsAnInviteThatWrongWallClocksCannotDate` is expected to fail.
- **Tests.** `TestOfflinePhoneErasesItsShownCalls`, `TestRunningPhoneErasesTheCallsOfItsSuspension` and `TestTimerRewritesTheRecordOfASuspensionWithoutCalls` in `client`,
  `TestErasedRecordDoesNotShowWhetherItHadCalls`, `TestCallRingsAfterAWakeFromAnErasedRecord` and `TestErasedRecordShowsAMissedCallAfterReboots`.
