# A displaced device showed online for minutes

**Found by.** An independent tester of the SDK (a model).

**Symptom.** A device that lost its packets for 4 s during a takeover showed `online` until its next refresh, up to 7 minutes
later.

**Cause.** The leader sent the notice once, and a phone does not acknowledge it.

**Fix.** The leader repeats the notice every 5 s for 90 s. A longer outage includes a keepalive exchange, after which the phone
registers again and is refused. Only a change of device is repeated: a caller can cause a restart, whose late frames would mark
the callee at its portals. For the same reason the phone does not ask after a gap in its portal's packets.

**Limit.** The repetitions are not replicated. If the leader crashes before the device has received one, the device learns at
its next refresh, call or roam. It does not ring meanwhile.

**Cost.** 18 more frames for each takeover. The leader keeps the old route, without the identity, for 90 s.

**Tests.** `TestDisplacedDeviceGoesOfflineSoonAfterAnOutage` and `TestRestartCausesNoRepeatedNotice` in `scenario`.
