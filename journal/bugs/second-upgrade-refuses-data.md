# A lighthouse that had gone back to 569f4cb reported a loss of all disks

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** A member of a group that this release had created went back to 569f4cb. At its next upgrade it exited, and said that the group had lost all disks.
- **Cause.** 569f4cb stores no history ID, so the member's data has ID zero, and the group's does not.
- **Why ID zero is refused.** A disk of 569f4cb [from before a loss of data](disk-from-before-data-loss.md) has ID zero as well, and its terms and indexes
  can equal the group's. Accepting that one lets a displaced device ring.
- **Failed attempt.** A member remembered that a peer's last run had sent no ID, and that peer's data then took the running group's ID. The second upgrade worked.
  But a backup from before a loss of data was accepted too, if it was restored at that restart. That trades a stale ring for availability, so the change was reverted.
- **Fix.** 569f4cb does store terms. A new history's terms therefore start at the Unix time of its ID, times 2^21. A member with ID zero whose log ends in a term
  of a peer's history takes that history's ID. A backup from before the loss has other terms.
- **Cost.** A term takes 7 more bytes in each Raft message and entry, and has 16 digits in log lines. The metric shows its low 21 bits.
- **Limit.** The member still exits if 569f4cb had not finished rebuilding it.
- **Tests.** `TestMemberThatReturnsFromAnEarlierReleaseKeepsItsData` fails without the fix. `TestDiskFromBeforeALossOfDataIsRefused` and
  `TestMemberThatReturnsFromAnEarlierReleaseWithAnOldBackupIsRefused` cover the refusal.
