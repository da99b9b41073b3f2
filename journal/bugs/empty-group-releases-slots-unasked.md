# An empty group releases its slots to a group that never ran (open)

- **Found by** an independent tester of the SDK and the operators' tools (a model).
- **Symptom.** A mistaken lighthouse group was published while its source had no binding. Logins of the moved slots waited until that group was removed.
- **Cause.** A group without rows may have lost its disks, and with them the record of a release. It therefore releases every outgoing slot without asking the target, which may already serve it.
- **Tried.** Releasing unasked only if a spine [knows an earlier history](../group-epochs.md) admits the logins. But if the spines have lost their disks too and the target is unreachable, two groups then serve one slot, which breaks P2.
  `TestSourceThatIsWipedWithAllSpinesDoesNotServeTheSlotOfAnUnreachableTarget` fails with that change.
- **Not built.** A group could store that its history has served the slot under a topology without the move. A wiped group that starts from an old bundle would store the same, and then keep a slot that it releases today.
  Taking the slot back from a retiring target that does not answer is unsafe too, because that target may only be cut off.
- **Why it stays.** Each option trades a stale ring for logins. The bug needs a group without any row, and the documented removal of the mistaken group ends it.
- **Test.** `TestEmptyGroupAdmitsALoginWhileItsSlotWaitsForAnAbsentGroup`, expected to fail.
