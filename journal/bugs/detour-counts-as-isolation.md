# A relay with a detour reported that it reached no spine

- **Found by** an independent tester of the routers (a model).
- **Symptom.** The portals reached only relay A, and only relay B reached the spines. Calls rang, but nobody could log in.
- **Cause.** A's health report considered only its own links, so the portals regarded themselves as isolated and ignored probes. A spine's report of
  lighthouse groups had the same mistake, which moved phones out of a working spine group.
- **Fix.** Both count a group that a sibling reaches as reachable.
- **Wrong guess.** A first simulated test passed without the fix, because a simulated phone is told its region and sends no probe.
- **Tests.** `TestPhoneLogsInThroughARelayThatReachesSpinesOnlyByDetour`, `TestPhoneKeepsASpineGroupThatReachesLighthousesOnlyByDetour`.
