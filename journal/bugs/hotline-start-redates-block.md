# An instance's start reverted an unblock

- **Found by** an independent tester of the hotline's fixes (a model).
- **Symptom.** A member was blocked on a stopped standby, and later unblocked on the active instance. The standby's start blocked it again on both, which erased its confirmed callback request.
- **Cause.** Each difference between the contacts file and the table got the time at which the instance noticed it.
- **Fix.** A difference at the start gets the next revision of the record that it replaces, so it loses to every later change. A separate time in the record counts the retention.
  The file's modification time was rejected, because an edit of another block would date this one too.
- **Cost.** If both machines change the same block while one instance is stopped, the running one wins even if its change was earlier.
- **Tests.** `TestStartOfAnInstanceDoesNotRevertAnUnblock`, `TestUndatedSettingOutranksOnlyTheRecordThatItReplaces`.
