# A superseded device rang after two neighbors' clocks stopped together

- **Found by** a seed of the explorer, and listed by a review of the journal (a model).
- **Symptom.** A lighthouse and a spine were paused as one host across a takeover. After the resume the old device rang.
- **Cause.** Their link showed no stop, so it confirmed the expired lease, and the spine passed the invite to a relay over a new link.
- **Fix.** Such a frame can leave the stopped routers only on a new link. A router keeps the clock bounds of each ended link. If the next link
  to that neighbor shows that the neighbor's clock has jumped ahead, it carries no signaling for 10 s, a lease and a lifetime or the longest lifetime. A link that cannot
  be compared follows the others ([links.md](../../docs/links.md#stopped-clocks)). Two things outlast 10 s. For the phones' samples of a portal's clock, a quarantined
  link starts a new clock epoch. For held invites, two neighbors that show about the same stop make all links count as new; one could be lying.
- **Options.**

  | option | result |
  | --- | --- |
  | Quarantine every new link. | Not built. Every start, restart and healed partition would add 10 s without rings. |
  | Quarantine every link whose clocks differ from the previous one's. | Built. A rebooted group was ready, but unreachable for 10 s. |
  | Each invite carries the time that confirmed it. | Not built. Complete, but portals would read the phase of a lease, which identifies the callee's group. |
  | The quarantine alone. | Built. In 3 of 4,000 seeds a held invite left with too low an age after it. |
  | Links count as new after a proven stop, but confirm as before. | Built. A copy of a held invite that was in flight between two stopped members then counted as recent. |
  | Any two jumps prove a stop, and older links then confirm only their start. | Built. When one router of each level returned on a machine with a longer uptime, calls failed for 10 s. |

- **Cost.** A router whose clock has stopped, even alone, is not ready for 10 s afterward. So was a link to a neighbor that moved to a machine with a longer uptime, until [boot IDs](replaced-group-is-quarantined.md).
  A link to a rebooted neighbor waits up to 10 s if another neighbor has just failed. A seized relay can start clock epochs at its portals. No format changes.
- **Rebooted neighbors.** The old device still rang if all running neighbors had rebooted during the stop. A new link cleared the suspicion from the end of the previous
  one, although it could not be compared. On a link from a spine or relay to its own or a lower level, the suspicion now lasts its 10 s. A neighbor that reboots sooner
  after that end waits for the rest. `TestStopThatNoNeighborRemembersDoesNotExtendALease` fails without that. The same rule on all links was built first, and
  made a waiting caller's attempt a missed call (`TestWaitingCallerRingsAfterARebootOfMostNeighbors`).
- **Isolated spines.** A spine that had no link to a running router when it stopped, and whose neighbors have rebooted or were never connected, has no evidence.
  When a link that cannot be compared ends such an isolation, the spine now closes its links to the lighthouses, because a lease is void on a newer link.
  That costs one redial, and those links confirm a held invite's age only 10 s later. `TestStopOfIsolatedSpinesDoesNotExtendALease` fails without it.
  A quarantine of every such link, isolated or not, was built first. It adds 10 s to each start of a spine or relay, and `TestDuplicatedInviteRingsOnce`, `TestScreening` and
  `TestHangupReachesAPeerThatReturnsMinutesLater` failed.
- **Starting spines** at first kept links that were under 3 s old, so a stop in that time was not covered (`TestStopOfIsolatedSpinesJustAfterTheirStartDoesNotExtendALease`).
  A reviewer (a model) proposed to close those too. That costs most starts one redial; in 30 restarts of a real spine, its status never went from ready to not ready.
  Alone, the change made a superseded device ring in 2 of 24 seeds of another scenario: the second link agreed with the first, and so escaped that one's quarantine.
  A restart of the neighbor had the same effect before. A link now takes the suspicions that applied to the earliest link that it continues (`TestReopenedLinkKeepsItsQuarantine`).
- **What remains.** By reasoning, an isolation that includes a relay which stops too is not covered.
  A lighthouse or portal without a running neighbor needs [their reports](stop-with-all-neighbors-lowers-age.md).
- **Detours and redirected frames** bypassed these rules at a lighthouse, which is [a separate bug](reroute-after-a-stop.md).
- **Tests.** `TestClocksThatStopTogetherDoNotExtendALease`, whose nine cases all fail without the quarantine, and `TestLinkIsQuarantinedOnlyIfTheLocalClockMayHaveStopped`.
  The explorer now stops up to five connected routers, and must expose the mutant `quarantine`. The quarantine hides the older rules for one
  stopped clock from most seeds, so their mutants remove it too.
