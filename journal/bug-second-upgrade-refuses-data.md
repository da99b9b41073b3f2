# A lighthouse that had gone back to 569f4cb reported a loss of all disks

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** A member of a group that this release had created went back to 569f4cb. At its next upgrade it exited, and said that the group had lost all disks.
- **Cause.** 569f4cb stores no history ID, so the member's data has ID zero, and the group's does not.
- **Change.** The error names this cause too, and the upgrade's steps say to empty such a member again. It then rejoins from the other two.
- **Why it still exits.** A disk of 569f4cb [from before a loss of data](bug-disk-from-before-data-loss.md) has ID zero as well, and its terms and indexes
  can equal the group's. Accepting that one lets a displaced device ring.
- **Failed attempt.** A member remembered that a peer's last run had sent no ID, and that peer's data then took the running group's ID. The second upgrade worked.
  But a backup from before a loss of data was accepted too, if it was restored at that restart. That trades a stale ring for availability, so the change was reverted.
- **Tests.** `TestDiskFromBeforeALossOfDataIsRefused` covers the refusal. `TestMemberThatReturnsFromAnEarlierReleaseKeepsItsData` is expected to fail.
