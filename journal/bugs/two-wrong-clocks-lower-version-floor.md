# Two wrong clocks in a group reverted a login after a loss of all disks

- **Found by** a review of the [fix for one wrong clock](slow-clock-lowers-version-floor.md) (a model).
- **Symptom.** A takeover after the loss got a version below that of a device from before it, whose next refresh reverted the login.
  Two members had started with slow clocks after the loss, or with fast ones before it.
- **Cause.** An empty group knows no earlier version, so only wall clocks order a login after them. Each member read its own once,
  before it had a link, and the median of three tolerates one error.
- **Fix.** A member takes the median of its system clock and those that its neighbors announce. Whenever that differs by more than 5 s from the
  clock of its floor, the current median becomes the floor, also if it is lower. Forced recoveries and moves use the same clock.
- **Options.**

  | option | result |
  | --- | --- |
  | Use the [existing correction](wrong-clock-strands-phones.md). | Not built. It ignores errors below 5 minutes, and waits for a majority of all neighbors, while a login needs only one spine. |
  | Follow the median without a tolerance. | Not built. Its jitter would date logins. |
  | Only raise the floor. | Not built. A floor from fast clocks would outrank the logins after a later loss. |

- **Cost.** A group with right clocks now follows a wrong majority of its neighbors. No format changes; a router of 569f4cb announces no time, and has no vote.
- **What remains.** Half of the clocks that two members compare are wrong in the same direction (`TestVersionFloorToleratesAWrongMajorityOfClocks`, which
  is expected to fail). That includes two wrong members while they reach only one router outside their group.
- **Failed attempt,** proposed by a reviewer (a model). A row flag needs no clock. A takeover set it, it stayed while the device did, and a forced recovery voided it.
  It made the leader refuse another device's higher claim, as intended, and the existing short tests of the registry and the scenarios passed.
  But a group whose disks all return to a backup starts without a forced recovery. The flag then protected the displaced device, and the holder's refresh was
  refused (`TestHolderRestoresItselfAfterAllDisksReturnToABackup`). That replaces a reverted login that needs wrong clocks with one that needs none.
  Members of earlier releases also refuse rows with an unknown flag.
- **Not built.** A mark in memory, for the takeovers that a running member has applied, has neither fault. It would end at that member's restart, and the
  displaced device would still hold a higher version than the holder.
- **Tests.** `TestVersionFloorToleratesTwoWrongClocks` and, with real links, `TestTwoLighthousesWithWrongClocksUseTheirNeighborsVersionFloor` fail without
  the fix. `TestVersionFloorDoesNotDateLogins` and `TestMedianOriginFollowsOnlyAMajorityOfTheAnnouncedClocks` cover its limits.
- **Later.** With [group epochs](../group-epochs.md), what remains also needs a restart of all spines.
