# A suspension discarded a rejection that had not arrived

- **Found by** an independent tester of recent fixes (a model), once, in a history of real processes under faults.
- **Symptom.** A phone rejected a call and suspended at once, while a spine was paused for 1.3 s. The caller got `timed_out` with `gone` 9 s later.
  In simulation, such a pause of one of the four spines has the same result.
- **Cause.** A suspension [waits for the receipt of a HANGUP](suspension-discards-hangup.md), but did not for that of a REJECT (`delaysSuspension`). It discarded the call
  and started a new tenure, which the caller's next probe finds. The attempt ends, but [its reason is lost](end-of-call-arrives-late.md).
- **Fix.** It waits for both. The retransmissions are those that a phone which stays awake has always sent.
- **Cost.** `Suspend` takes as long after an unconfirmed rejection as after an unconfirmed hang-up. A tester of the fix (a model) measured at most 3.1 s
  with an absent caller, but 40 s, the attempt's timeout, with routers of 569f4cb, which send no receipts.
- **Tests.** `TestLostRejectionKeepsItsReasonAfterASuspension` fails without the fix. `TestLostRejectionKeepsItsReasonWithoutASuspension` is its control.
