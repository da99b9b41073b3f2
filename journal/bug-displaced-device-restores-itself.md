# Open: a device that never learned of its displacement rings after its group loses all disks

- **Found by** a review of the journal and the documents (a model).
- **Symptom.** It restores its binding, and rings until the holder registers. That has no bound if the holder sleeps or has logged out.
  The case of a device that has reported `superseded` is [fixed](bug-superseded-device-restores-itself.md).
- **Cause.** Only the holder still knows of the takeover.
- **Failed attempt.** The leader answered `Superseded` to every claim above the stored version, unless it was a refresh, a takeover or a logout.
  The displaced device then stayed offline after its wake. So did every rightful holder that restarted, roamed or woke before its next refresh
  (`TestHoldersReturnAfterTheirGroupLosesAllDisks` failed on all seeds). A displaced device that was awake and out of coverage would still be restored by its refresh.
- **Why the device and the group alone have no fix.** Compare two runs in which a device is unreachable for a while, and the group then loses all disks. In one, another device
  has logged in meanwhile and is now silent. The device and the empty group hold the same state in both. The device must ring again in the run without
  the takeover, so it rings in the other too.
- **A fix outside the group may exist, and was not built.** This file once claimed that such a record must disclose identities and delay logins. An
  independent tester (a model) showed otherwise. At a change of device, the leader would store a hash of the identity and the displaced device's random ID,
  with the version, at another group or on the spines' disks. It would look that up only for a claim above its stored version. Logins need not wait for
  the write. It needs a new protocol and new storage, and a privacy review, because the store learns the time of each takeover.
- **Test.** `TestDisplacedDeviceStaysDisplacedAfterDataLoss`, expected to fail.
