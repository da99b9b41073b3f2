# A slow clock or a forced recovery left the version floor too low

- **Found by** a review of the journal and the documents, and for the forced recovery a review of the fix (models).
- **Symptom.** After a loss of data, a takeover could get a version that an earlier device outranks, which reverts the login.
- **Cause.** The floor came from one clock, at the leader's start. The second member of a forced recovery need not have restarted.
- **Fix.** The floor is the median of the three members' floors. Each member raises its own when it enters a forced recovery.
  The floor of an acquired slot is the median of the members' current clocks, which each frame between them carries in 4 bytes.
- **Limit.** [Two wrong clocks](two-wrong-clocks-lower-version-floor.md) still defeat it.
- **Tests.** `TestVersionFloorToleratesOneWrongClock`, `TestForcedRecoveryRaisesTheVersionFloor`, `TestVersionFloorOfAMovedSlotToleratesAWrongClockAtTheTargetLeader`.
