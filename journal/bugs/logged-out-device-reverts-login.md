# After a loss of all disks, a device that had logged out reverted another device's login

- **Found by** an independent tester of the registry's fixes (a model). It was a regression of [an earlier fix](resume-displaces-after-loss.md).
- **Symptom.** A device logged out, and its group lost all disks. A new device called `Resume` and was online, until a `Resume` of the first one displaced it.
- **Cause.** The first device still claimed its last version, which outranks a first login without takeover. The group keeps no record of most logouts.
- **Fix.** The phone saves its logout in `state.json` until its next commit. Its first request without takeover then claims no version, so another device's binding refuses it.
  After a conflict it claims its version as before. Routers are unchanged.
- **Options.** A phone that forgot its version would need no new field. After a loss its version would then fall below the tombstones of the devices that it had displaced, and one of those could replace it.
- **Cost.** None without a loss, because that first request already met a conflict after a restart. After a loss it takes one more round trip.
- **Limits.** The phone does not know of a logout that an earlier release made, or whose acknowledgment it did not get. A login that commits between its two requests is still displaced.
- **Oracle.** It now forgets a holder that has logged out, and so finds this bug. It no longer exempts a takeover in the 3 s before a loss.
- **Tests.** `TestLoggedOutDeviceDoesNotReplaceALoginThatFollowsALossOfData`, `TestLoggedOutProfileDisplacesNoDeviceAfterItsGroupLosesAllDisks`,
  `TestLoggedOutDeviceContinuesItsVersionAfterALossOfData`, `TestDeviceThatHasResumedAfterItsLogoutRestoresItsBinding`.
