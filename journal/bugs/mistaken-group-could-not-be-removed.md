# A lighthouse group that never ran could not be removed by the manual

- **Found by** an independent tester of the operators' tools (a model).
- **Symptom.** After such a group was set to retire, its move never finished, `mist status` gave no value for `finished_move`, and no revocation list was confirmed.
- **Cause.** The status offered that value only when every step of the move was done, and the steps need the absent group.
- **Fix.** It also offers the value if no retiring lighthouse answers and the other groups serve every slot. A source releases a slot before its target serves it, so the absent group then holds nothing.
- **Cost.** The operator must know that the group does not run, because it might only be unreachable from the operator's machine.
- **Tests.** `TestGroupThatWasPublishedByMistakeIsRemoved`, `TestAbsentGroupMayBeRemovedOnlyIfTheOthersServeEverySlot`.
