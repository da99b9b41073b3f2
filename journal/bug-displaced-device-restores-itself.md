# Open: a displaced device rings after its group loses all disks

- **Found by** a review of the journal and the documents (a model).
- **Symptom.** It restores its binding, and rings until the holder registers. That has no bound if the holder sleeps or has logged out.
- **Cause.** Only the holder still knows of the takeover.
- **Failed attempt.** The leader answered `Superseded` to every claim above the stored version, unless it was a refresh, a takeover or a logout.
  The displaced device then stayed offline after its wake. So did every rightful holder that restarted, roamed or woke before its next refresh
  (`TestHoldersReturnAfterTheirGroupLosesAllDisks` failed on all seeds). A displaced device that was awake and out of coverage would still be restored by its refresh.
- **Why the group has no fix.** Compare two runs in which a device is unreachable for a while, and the group then loses all disks. In one, another device
  has logged in meanwhile and is now silent. The device and the empty group hold the same state in both. The device must ring again in the run without
  the takeover, so it rings in the other too.
- **What would help.** A record of each takeover outside the group, such as in a second group. That group would learn identities that it does not serve,
  logins would depend on it, and a network with one group has no such place. It was not built.
- **Test.** `TestDisplacedDeviceStaysDisplacedAfterDataLoss`, expected to fail.
