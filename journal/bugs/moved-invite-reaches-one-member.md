# After a move of slots, a short wake showed no missed call

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** A phone woke and suspended after its slot had moved. The call that had caused its push was not shown, for 21 of 428 phones.
- **Cause.** Each old member passed the invite to one member of the new group, so some had none. Only the leader releases at once, and a member without the invite confirms a suspension.
- **Fix.** A member that gets a new fragment from another group copies it to its own.
- **Test.** `TestEveryMemberOfTheNewGroupGetsAMovedInvite`.
