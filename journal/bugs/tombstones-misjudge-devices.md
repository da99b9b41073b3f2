# Tombstones hid rightful holders, and left displaced devices online

**Found by** an independent tester of the [tombstones](displaced-device-restores-itself.md) (a model). Each case needs a loss of a group's data.

| Symptom | Cause | Fix | Test that fails without it |
| --- | --- | --- | --- |
| After a recovery from an old disk, a sleeping holder that had once been displaced got no push. | Nothing recorded its return. | A second record, with a flag in its sealed version, cancels the earlier tombstones. | `TestOldBindingIsHiddenUnlessItsDeviceHasReturned` |
| After 61 rapid takeovers and a loss, an acknowledged `Login` was superseded at its next roam. | The tombstone was above the new version floor, and arrived after the login. | A tombstone's version is at most the floor of the next second. | `TestTombstonesOfRapidTakeoversDoNotRefuseALaterLogin` |
| A device that was restored before its tombstone arrived stayed `online` and could call, but never rang. | The tombstone only hid its binding. | Its next refresh or attempt gets `Superseded`. | `TestLateTombstoneSupersedesARestoredDeviceAtItsNextRefresh`, `TestLateTombstoneSupersedesARestoredDeviceThatDials` |
| An awake device that had missed its notice stayed `online`. | A refused refresh got no reply. | It gets `Superseded`. | `TestRefreshOfADisplacedDeviceIsAnsweredAfterDataLoss` |
| A seized spine could evict all tombstones for good (found by reading). | Eviction trusts a record's week. | A lighthouse drops records from after the next week. | `TestLighthouseDropsRecordsOfFutureWeeks` |

- **Cost.** A return takes one more record, so a spine sees that some displaced device has returned.
- **Failed attempts.** Whole scenarios for the first two rows violate the simulator's oracle, which knows no version that falls. Both tests therefore ask the replica.
- **Later fixes.** [A group served before its tombstones were back](restoration-precedes-tombstones.md), [rapid takeovers](rapid-takeovers-void-tombstone.md),
  [a logout](tombstone-outlasts-logout.md), and [forged records](spine-evicts-tombstones.md).
