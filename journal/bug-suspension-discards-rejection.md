# Open: a suspension discards a rejection that has not arrived

- **Found by** an independent tester of recent fixes (a model), once, in a history of real processes under faults.
- **Symptom.** A phone rejected a call and suspended at once, while a spine was paused for 1.3 s. The caller got `timed_out` with `gone` 9 s later.
  In simulation, such a pause of one of the four spines has the same result.
- **Cause.** A suspension [waits for the receipt of a HANGUP](bug-suspension-discards-hangup.md), but not for that of a REJECT (`delaysSuspension`). It discards the call
  and starts a new tenure, which the caller's next probe finds. The attempt ends, but [its reason is lost](bug-end-of-call-arrives-late.md).
- **Not attempted.** A REJECT could request a receipt like a HANGUP. That would delay `Suspend` and add frames beside the callee, so it needs the privacy audits.
- **Tests.** `TestLostRejectionKeepsItsReasonAfterASuspension` is expected to fail. `TestLostRejectionKeepsItsReasonWithoutASuspension` passes.
