# A lighthouse that had gone back to 569f4cb reported a loss of all disks

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** A member of a group that this release had created went back to 569f4cb. At its next upgrade it exited, and said that the group had lost all disks.
- **Cause.** 569f4cb stores no history ID, so the member's data has ID zero, and the group's does not.
- **First change.** Only the error and the upgrade's steps named the cause, because a disk of 569f4cb [from before a loss of data](bug-disk-from-before-data-loss.md)
  has ID zero as well. The disk cannot tell them apart, but the peers have more to go on.
- **Fix.** A member remembers that a peer's last run sent no ID, and says so in its frames. Data with ID zero then takes the running group's ID.
- **Cost.** One byte in each frame between members. A backup of 569f4cb from before a loss of data is accepted if it is restored at exactly that restart, as it would be by the old binary.
- **Limit.** If no running member of this release has seen the old run, the member still exits, and its error says to empty it.
- **Test.** `TestMemberThatReturnsFromAnEarlierReleaseKeepsItsData` fails without the fix.
