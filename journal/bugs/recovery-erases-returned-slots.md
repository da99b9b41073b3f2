# A recovery from before a move and its reversal erased rows that the snapshot held

- **Found by** an independent tester who checked the clients' requests against the promises (a model).
- **Symptom.** A group was added and retired, and the first group was then restored from an earlier snapshot. It erased the bindings and call records of every slot that had visited the other group.
- **Cause.** The restored group repeated both moves. It erased the slots when the first was confirmed, and took them back empty when the second was.
- **Fix.** A source only releases a slot that a later move brings back, and asks about that move too. Its first chunk makes the group erase the old copy. Its confirmation shows that no other copy exists, and the group then serves its own.
- **Options.** If the source always kept its copy, a normal return would bring back the call records that phones have acknowledged meanwhile.
- **Cost.** The source keeps such rows until the return starts, which then takes one retransmission longer.
- **Tests.** `TestGroupFromBeforeAMoveAndItsReversalKeepsItsRows`, `TestSlotThatReturnsAtOnceBringsBackNoAcknowledgedRecord`.
