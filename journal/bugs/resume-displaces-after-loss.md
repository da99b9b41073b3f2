# After a loss of all disks, a `Resume` displaced the device that was logged in

- **Found by** an independent tester who checked the clients' requests against the promises (a model).
- **Symptom.** A second device with an imported profile called `Resume` before the first had restored its binding. The first got `ErrSuperseded`, although nobody had called `Login`.
- **Cause.** Every first version of an identity [had the version floor](../lost-data.md), with or without a takeover.
- **Fix.** A first login without takeover gets a version below every floor. That version falls as the floor rises, so a holder that has only ever used `Resume` also outranks a device from after the loss.
  A device whose tombstone or logout the spines have kept does not replace such a login.
- **Options.** The group could refuse these logins for 15 minutes after a loss. That would keep new members out, and would not protect a holder that sleeps.
- **Tests replaced.** `TestAcknowledgedLoginWithoutTakeoverStandsAfterALossOfData` required the bug. The oracle now lets such a device ring only until the holder is acknowledged again.
- **What remains.** The second device rings until the holder returns, which ends its calls. It also answers the queries of the holder's peers with GONE.
  `TestHolderThatReturnsAfterALossOfDataEndsNoCallOfAnotherDevice` and `TestNewDeviceEndsNoCallOfTheHolderAfterALossOfData` are expected to fail.
  A device that kept silent instead would leave the peer's call connected for ever if the holder never returns. The fix also caused [a regression](logged-out-device-reverts-login.md).
- **Tests.** `TestLoginWithoutTakeoverDisplacesNoHolderAfterALossOfData`, `TestEarlierDevicesDoNotReplaceALoginThatFollowsALogoutAndALossOfData`.
