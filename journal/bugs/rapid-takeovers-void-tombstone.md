# A device that rapid takeovers had displaced rang after a loss of all disks

- **Found by** an independent tester of the [tombstones](displaced-device-restores-itself.md) (a model).
- **Symptom.** Two devices took over from each other 40 times in 20 s. After the loss, the displaced one resumed and rang.
- **Cause.** The versions were ahead of the clock, and a tombstone's version [was capped by it](tombstones-misjudge-devices.md). The device's own version and its earlier return
  both outranked the tombstone.
- **Failed attempt.** Capping the return too. The device's own version still outranked the tombstone.
- **Fix.** A record holds both versions. The true one orders the records, and judges a device that the table does not hold. The capped one judges a device
  that the table holds, which may have logged in after the loss.
- **Limit.** Such a device stays if it was restored while no spine with its tombstone answered.
- **Test.** `TestDisplacedDeviceStaysDisplacedAfterRapidTakeoversAndADataLoss` fails without the fix.
