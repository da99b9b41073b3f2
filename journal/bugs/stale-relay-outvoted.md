# A relay with stale keys stayed ready beside stale neighbors

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** A spine, a relay and a portal had full disks during a key rotation. The relay stayed ready, and 10 to 15% of the calls did not connect.
- **Cause.** Most neighbors must report that a router is behind. A router compared only its neighbors with each other, so in a group of two the sibling, which knows best, voted against.
- **Fix.** A router also compares each sibling's key generations with its own.
- **Cost.** None. A seized sibling has one vote, as before.
- **Tests.** `TestRelayThatMissedAKeyRotationIsAvoidedBesideTwoFaultyNeighbors`.
