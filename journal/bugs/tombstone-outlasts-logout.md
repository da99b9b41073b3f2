# A tombstone refused `Resume` although no device was logged in

- **Found by** an independent tester of the [tombstones](displaced-device-restores-itself.md) (a model).
- **Symptom.** A device took over and logged out, and the group lost all disks. The earlier device got `Superseded` until a `Login`.
- **Cause.** Nothing recorded the logout. The group no longer knows the earlier device's ID by then, and a spine could match a record that is keyed by the identity alone.
- **Fix.** A tombstone seals the successor's ID, and a successor's logout and next login are records under that ID. The leader follows the successors. If the last has
  logged out, it evaluates the request against that logout, as it would have without the loss. A tag in the tombstone tells whether a device is a successor, so other
  devices' logouts take no record.
- **Cost.** A record has 51 bytes instead of 30.
- **Limit.** A new device that logs in to an empty table displaces nobody. After a second loss, the logout therefore still admits the earlier device.
  No spine then has a record of the new holder, which is the [open case](displaced-device-restores-itself.md) of the tombstones.
  `TestLogoutBeforeADataLossAdmitsNoDisplacedDeviceAfterASecondLoss` is expected to fail. A reviewer (a model) noted that the spines
  still hold the tombstone here: if a logout counted only until the second loss, the earlier device would get `Superseded` instead of a ring.
- **Attempt, undone.** The first login of each history, which is the log since a start from empty disks, added one record with the start time of that history under a
  fixed key. A logout no longer counted if such a record lay between it and the current history. That test then passed, as did the other scenarios of tombstones.
  But `TestHotPathsDoNotAllocate` and `TestCallLeavesNoCopy` found new allocations, probably because every group then has a record, so no lookup is skipped.
  `TestCopiesOfADisplacementCauseNoAdditionalNotice` and `TestStopThatOnlyPortalsShowRaisesTheAgeOfAHeldInvite` failed too, and the test of an unrelated known issue passed.
  Those were not diagnosed for lack of time, so they do not refute the idea. A spine could open the new record, and a login to any identity would end the earlier logouts of all at the next loss.
- **Tests.** `TestDisplacedDeviceResumesAfterALogoutAndADataLoss` and `TestOnlyALogoutOfTheLastSuccessorAdmitsADisplacedDeviceAfterDataLoss` fail without the fix.
- **Later.** [Group epochs](../group-epochs.md) removed the limit.
