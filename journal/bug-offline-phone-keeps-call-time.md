# A running phone that was offline kept the time of its last call

- **Found by** an independent tester of the dump promise (a model).
- **Symptom.** Five minutes after a call and a logout or takeover, `state.json` still held the call's ID and the exact time of its ring.
- **Cause.** Each step of the phone erases an expired record, but a phone without sockets had no timer. The repetition of a failed write had the same gap.
- **Fix.** An offline phone sets its timer for the earlier of those two.
- **Cost.** One write by an offline or suspended phone whose process runs, about two minutes after a call.
- **Open.** A tester of this fix (a model) found the call's ID and rounded time in the record of a suspension, in 7 of 7 running phones after five minutes.
  No fix has been tried. `TestRunningPhoneErasesTheCallsOfItsSuspension` is expected to fail.
- **Test.** `TestOfflinePhoneErasesItsShownCalls` in `client`.
