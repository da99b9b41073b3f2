# A portal whose region reached no spine was ready

- **Found by** an independent tester of the routers (a model).
- **Symptom.** `/readyz` was 200 while the portal ignored probes and told its phones to leave.
- **Cause.** Its readiness considered only its links to the relays, and not their health reports.
- **Fix.** One condition now decides readiness and the advice to phones. The cause is `no_spine`.
- **Test.** `TestPortalIsReadyOnlyWhileItsRegionReachesASpine`.
