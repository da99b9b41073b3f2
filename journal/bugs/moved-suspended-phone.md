# A suspended phone got no push after a move

- **Found by** an independent tester of the registry (a model).
- **Symptom.** A call of 1 s caused no push and no missed call.
- **Cause.** The target took each imported row for a new registration, and marked its phone awake.
- **Fix.** Only rows of slots that the group serves do that.
- **Cost and limits.** An awake phone may get a needless push after its slot moves.
- **Tests.** `TestFirstInviteAfterAMovePushesASuspendedPhone`.
