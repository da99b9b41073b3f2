# A lighthouse rerouted expired invites after its clock had stopped

- **Found by** seed 13006269 of the explorer. A developer (a model) found the second case while reading for the same mistake.
- **Symptom.** Two lighthouses stopped together while a spine rebooted, and an invite reached its callee 6.4 s after its deadline. In the second case a
  lighthouse stopped together with two spines, which then crashed, and a superseded device rang.
- **Cause.** A lighthouse does not [quarantine](stopped-clocks.md) a link to a rebooted neighbor, because its core uses no link that is newer than a frame's
  lease or confirmation. The link layer moves frames without the core: it completes a sibling's detour, and it redirects the frames of a failed link.
  Both took the old link's round trips as proof that the clock had run, although its other end had stopped too.
- **Fix.** A lighthouse remembers the end of a link that the next one could not be compared with. For 10 s after that time, neither path moves a frame from
  a link that started before it to one that started after it (`getRerouteLimit`).
- **Cost.** For up to 10 s after a neighbor's link has ended and that neighbor has rebooted, a lighthouse has fewer links for detours and redirected frames.
  If it has none, the phone's retransmission must find a path. Direct routes and formats are unchanged.
- **Limit.** By reasoning, a stop that ends no link of the lighthouse leaves no such evidence. Nor does the rule cover a delayed invite that the core forwards
  from an isolated spine, which stopped with it, to a rebooted member of another group. The first case has [since been reproduced](stop-without-a-running-neighbor.md).
- **Tests.** `TestStopOfTwoLighthousesBesideRebootsDoesNotExtendADeadline` (the detour) and `TestRedirectionAfterAStopDoesNotExtendALease` are scripted, and each fails
  without its part of the fix. `TestStopOfTwoLighthousesAndASpineBesideRebootsDoesNotExtendADeadline` replays the seed.
