# The steps that remove a mistaken lighthouse group made members unreachable

- **Found by** an independent tester of the operators' tools (a model).
- **Symptom.** One publication had replaced group b by group x, which never ran. Once x was set to retire, about half of all calls ended as `unavailable`, and `mist status` gave no value for `finished_move`.
- **Cause.** The slots had to move from b through x to a. Group b still served them, but phones addressed a, which referred them to x. With six or more groups, that also happens to some slots if no other group retires.
  The status offered the value only if no retiring lighthouse at all answered, and if the others served every slot, which a group without bindings releases unasked.
- **Fix.** A target that cannot reach its source refers to the latest earlier owner that it can reach. Only a group that serves the slot handles such a referral, so a row that was released never answers it.
  The status judges each group separately, and also counts the slots that were released to a retiring group and not erased. A publication that removes one group and keeps another retiring one starts a new move, so that the old `finished_move` does not permit the removal of b.
- **Rejected.** Returning the slots to their earlier owners does not help if those retire.
- **Cost.** An operator who removes two finished groups in separate publications waits 15 minutes for the second value. The slots that an empty group has released admit no login until the removal.
- **Tests.** `TestCallsContinueWhileTheirSlotWaitsForAnAbsentGroup`, `TestAbsentGroupIsNamedWhileAnotherRetiringGroupAnswers`, `TestRemovalOfAnAbsentGroupDoesNotPermitThatOfItsSource`,
  `TestMistakenGroupIsRemovedFromANetworkWithoutBindings`.
