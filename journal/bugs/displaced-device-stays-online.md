# A displaced device showed online for minutes

**Found by.** Independent testers of the SDK and of the fixes (models).

**Symptom.** A device that lost its packets for 4 s during a takeover showed `online` until its next refresh, up to 7 minutes
later.

**Cause.** The leader sent the notice once, and a phone does not acknowledge it. The first fix kept its repetitions only at the
leader, which a crash or drain lost, and only for another device ID, which a copied profile lacks.

**Fix.** Each member queues the notice when it applies a takeover, and whichever leads repeats it every 5 s for 90 s. A longer
outage includes a keepalive exchange, after which the phone registers again and is refused. A restart's notice is not repeated:
a caller can cause one, and its late frames would mark the callee at its portals. For the same reason the phone does not ask
after a gap in its portal's packets.

**Cost.** 18 more frames for each takeover. Each member keeps the old route, without the identity, in memory for 90 s, for up to
4,096 takeovers at once.

**Tests.** `TestDisplacedDeviceGoesOfflineSoonAfterAnOutage`, `TestNoticeOfATakeoverSurvivesALeaderCrash` and
`TestRestartCausesNoRepeatedNotice` in `scenario`.
