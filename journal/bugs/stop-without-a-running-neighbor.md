# An expired invite passed a router that had no evidence of its own stop

- **Found by** seeds 15002578, 15002889 and 15004135 of the explorer at b314247f (`expired-invite`). Scripts of all three also fail at 8ee4821b.
- **Symptom.** An invite passed routers up to 17 s after its deadline. In the first and third case, an attempt that had ended rang.
- **Cause.** A link to a neighbor that stopped too confirms expired deadlines, so a router relies on its [quarantine](stopped-clocks.md) of new links. A first link,
  or one from a spine to a rebooted lighthouse, is not quarantined. Each case is outside the [assumption](../../docs/promises.md) of a link to a router that kept running.
  1. A lighthouse found its stop, but redirected a failed link's frames through a sibling that had been cut off from all running routers.
  2. All lighthouses rebooted during a stop of the spines and relays. A spine completed its sibling's detour on a link to one of them.
  3. The lighthouses stopped with all their connected neighbors. A delayed invite arrived after their first link to a restarted spine, and left on it.
- **Fix.** For 10 s after a link has shown a stop, a lighthouse redirects no frame of an older link (`precedesRecentStop`). The
  [limit on rerouted frames](reroute-after-a-stop.md) now applies to spines too.
- **Cost.** In those 10 s, a frame that a failed link has lost waits for the phone's retransmission. A seized neighbor of a lighthouse can keep that so by feigning stops.
  For up to 10 s after a lighthouse's reboot, a spine has fewer links for detours and redirected frames. No format changes.
- **Still open.** Case 3, and case 2 if the invite is delayed between a relay and a spine, whose core then forwards it. Only case 3 has rung.
  By reasoning, the core of the lighthouse in case 1 can also choose the detour itself.
- **Failed attempt.** For 10 s after a stop, spines and lighthouses neither redirected the frames of older links nor completed their detours. Case 3 still rang in 8 of 8 seeds,
  because the spine's link retransmits the invite itself. One seized relay could also have disabled all detours between spines.
- **Options,** not built again. A quarantine of every link that cannot be compared [has failed](stopped-clocks.md): it delays each start by 10 s, and makes a waiting
  caller's attempt a missed call. A spine's report of its stop can arrive after the invite, on the same delayed link.
- **Tests.** `TestDetourThroughAnIsolatedLighthouseDoesNotExtendADeadline` and `TestDetourOfASpineToARebootedLighthouseDoesNotExtendADeadline` each fail without their part of the fix.
  `TestStopThatEndsNoLinkOfALighthouseDoesNotExtendADeadline` and `TestStopOfSpinesAndRelaysBesideRebootedLighthousesDoesNotExtendADeadline` are expected to fail.
