# A device that never learned of its displacement rang after its group lost all disks

- **Found by** a review of the journal and the documents (a model).
- **Symptom.** It restores its binding, and rings until the holder registers. That has no bound if the holder sleeps or has logged out.
  The case of a device that has reported `superseded` is [fixed](superseded-device-restores-itself.md).
- **Cause.** Only the holder still knows of the takeover.
- **Failed attempt.** The leader answered `Superseded` to every claim above the stored version, unless it was a refresh, a takeover or a logout.
  The displaced device then stayed offline after its wake. So did every rightful holder that restarted, roamed or woke before its next refresh
  (`TestHoldersReturnAfterTheirGroupLosesAllDisks` failed on all seeds). A displaced device that was awake and out of coverage would still be restored by its refresh.
- **Why the device and the group alone have no fix.** Compare two runs in which a device is unreachable for a while, and the group then loses all disks. In one, another device
  has logged in meanwhile and is now silent. The device and the empty group hold the same state in both. The device must ring again in the run without
  the takeover, so it rings in the other too.
- **A wrong guess.** This file once claimed that a record outside the group must disclose identities and delay logins. An independent tester (a model) showed otherwise.
- **Fix.** At a change of device each member builds a *tombstone*: part of a hash of the identity and the old device's random ID, and the new version,
  sealed under that hash. Members and spines keep these in memory, and send them to each other on each new link, so they outlast rolling restarts of both levels.
  The leader answers `Superseded` if a device and its binding are both below its tombstone, unless it takes over. A row that was restored before its tombstone arrived gets no invite.
  No login waits for a spine.
- **Privacy.** A spine never sees a device ID, so it can neither match a tombstone to an identity nor forge one. Every spine gets every tombstone, and keeps no order or
  time but the week. A lookup per restoration was not built, because it would show a spine the hash together with the registration's region.
- **A mistake.** The rule for invites first applied to every tombstone. It then also hid stale leases, so that `TestStopThatNoNeighborRemembersDoesNotExtendALease` passed
  without its own fix. It now applies only below the version floor.
- **Cost.** Up to 0.8 MB per group at each spine and member, about 27 kbit/s for up to 256 s on a new link, and a hash per invite and registration. A spine learns how
  many devices a group replaces each week. A router of an earlier release counts these frames as `malformed_frame`. See also the [faults of the tombstones](tombstones-misjudge-devices.md).
- **What remains.** No tombstone exists if all spines [lose their disks](../spine-snapshots.md) while the group is down, for a takeover under an earlier release or in the last second before the loss, beyond a
  group's latest 16,384, or after a move of the slot. The device also rings while no spine with its tombstone answers.
  A member sends 64 new records a second, so a faster burst of takeovers extends that last second.
  `TestDisplacedDeviceStaysDisplacedIfAllSpinesLoseTheirDisksToo` is expected to fail.
- **Tests.** `TestDisplacedDeviceStaysDisplacedAfterDataLoss` and `TestLateTombstoneSilencesARestoredDevice` fail without the fix.
  `TestProfileThatWasClosedDuringATakeoverNeedsALoginAfterItsGroupLosesAllDisks` uses real routers. The tests of the other rules for restored devices now wipe the spines too.
