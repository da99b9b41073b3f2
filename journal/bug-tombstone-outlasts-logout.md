# A tombstone refused `Resume` although no device was logged in

- **Found by** an independent tester of the [tombstones](bug-displaced-device-restores-itself.md) (a model).
- **Symptom.** A device took over and logged out, and the group lost all disks. The earlier device got `Superseded` until a `Login`.
- **Cause.** Nothing recorded the logout. The group no longer knows the earlier device's ID by then, and a spine could match a record that is keyed by the identity alone.
- **Fix.** A tombstone seals the successor's ID, and a successor's logout and next login are records under that ID. The leader follows the successors. If the last has
  logged out, it evaluates the request against that logout, as it would have without the loss. A tag in the tombstone tells whether a device is a successor, so other
  devices' logouts take no record.
- **Cost.** A record has 51 bytes instead of 30.
- **Limit.** A new device that logs in to an empty table displaces nobody. After a second loss, the logout therefore still admits the earlier device.
  No spine then has a record of the new holder, which is the [open case](bug-displaced-device-restores-itself.md) of the tombstones.
  `TestLogoutBeforeADataLossAdmitsNoDisplacedDeviceAfterASecondLoss` is expected to fail. No fix was attempted. A reviewer (a model) noted that the spines
  still hold the tombstone here: if a logout counted only until the second loss, the earlier device would get `Superseded` instead of a ring.
- **Tests.** `TestDisplacedDeviceResumesAfterALogoutAndADataLoss` and `TestOnlyALogoutOfTheLastSuccessorAdmitsADisplacedDeviceAfterDataLoss` fail without the fix.
