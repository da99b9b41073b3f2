# A spine's wrong clock left phones unreachable after its correction

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** A spine's clock was 3 days ahead for 35 s. Minutes later, phones showed `online` and did not ring.
- **Cause.** The keyring followed the system clock. Phones that registered meanwhile got spine handles of a future epoch, which no spine opened afterwards.
- **Fix.** A router whose system clock is more than 5 minutes from those of most neighbors uses their time for handle epochs, memberships and TURN credentials
  (`internal/router/wallclock.go`). It needs a majority of all neighbors and one of those that are not portals, each of at least two.
  Routers announce their system clock every 15 s, in an optional field. Only [recent announcements](stale-neighbor-clock.md) count.
- **Unchanged.** Certificates and bundles are checked by the system clock, and keys are never erased ahead of it.
- **Cost.** One control frame per link and direction every 15 s. A router with a right clock follows wrong majorities, which also delay its erasure of keys.
- **Limit.** A router without those majorities used its own clock, which was [another bug](wrong-clock-without-a-majority.md).
- **Tests.** `TestRouterWithAWrongClockUsesItsNeighborsTime`, `TestClockBoundsNeedAMajorityWithAndWithoutPortals` and `TestIdleNeighborLearnsOfAClockStep`.
