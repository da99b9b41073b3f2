# A router whose clock stopped with all its neighbors understated ages

- **Found by** the explorer at ada4f09 (`expired-invite`): seeds 9002733 and 9017550 for a portal, and 9003373, 9004063, 9013695, 9015378 and 9016360 for a lighthouse.
- **Symptom.** A portal passed on delayed invites up to 17 s after their deadlines, so an ended attempt could ring. A lighthouse released a held invite
  whose age was up to 16 s too low. By reasoning, a call that had rung elsewhere could then ring again in the first case, or be shown as missed in the second.
- **Cause.** Only a link to a running neighbor shows a stop. The neighbors' [quarantine](stopped-clocks.md) lasts 10 s, but held invites and
  the phones' samples of a portal's clock last longer. A neighbor whose own stop overlaps shows only the difference, as in seed 9013695.
- **Fix.** A spine reports its own stop to the lighthouses, and a relay to its portals, also on links that start in the next 130 s. The receiver adds
  the jump of that neighbor's clock between their links, which gives zero if it kept running. Otherwise a portal starts a clock epoch, and a lighthouse raises its ages.
- **Second cause.** Seeds 9004063 and 9015378 still failed. An invite, or a member's copy, was in flight between two stopped routers, and arrived after the report.
  For 10 s, a lighthouse now also adds the stop to each invite that it holds from a link that has outlasted the stop.
- **Third cause.** A reviewer (a model) noted that a router three links away can see the stop. With only the portals running, a held invite outlived its hold time.
  With only the lighthouses running, a delayed invite rang. Spines and relays now report to each other too, and forward such a stop one level, once in 10 minutes.
  Two spines must agree on it, or relays of two regions, so that one seized or moved portal cannot expire every held invite.
- **Options,** none of them built.

  | option | objection |
  | --- | --- |
  | Report only on links that have outlasted the stop. | Stops that overlap in part end the link. |
  | Report only a stop that two neighbors prove. | A small network may have one running neighbor. |
  | Report every stop that one neighbor shows. | A seized spine could start clock epochs at all portals without pause. Such a stop is reported once in 10 minutes. |
  | Pass every report on to the next level. | One seized or moved portal could expire every held invite. |

- **Cost.** A new control frame, which a router of 569f4cb drops. A relay that lies, or returns on a machine whose uptime is up to 2 minutes longer, makes
  held invites expire early, as such a spine did before. Such a neighbor of a relay costs the region's phones one keepalive. An invite that was in flight can count a stop twice.
  A relay or lighthouse whose clock jumps ahead can cost all phones that keepalive once in 10 minutes, and portals of two regions that jump alike can make held invites expire early.
- **Still open.** A stop is not reported if it also includes every router three links away, or if only one spine or one region's relays see it. A single report cannot be
  told from a lie. If all routers stop, each has the same state and input as in a run without
  the stop and with a later call, so no rule at a router can help. The callee would have to ask the caller before every ring, and a
  [round trip before each ring](stopped-phone-clock.md) has failed. By reasoning, a receiver also misses the earlier of two stops of a neighbor that both fall within its own.
- **Failed attempt.** The caller sent keepalives 500 ms after each invite, so that it would notice the stop and end its attachment. The delayed invite still rang.
- **Listed as a limit** by [this argument](../known-issues-review.md#stops-without-a-witness), and as an open bug again after [its review](../known-issues-review.md#third-review).
- **Tests.** `TestStopOfAPortalWithAllRelaysDoesNotExtendACallersDeadline`, `TestStopOfALighthouseWithAllNeighborsRaisesTheAgeOfAHeldInvite`,
  `TestStopRaisesTheAgeOfAnInviteThatWasInFlight`, `TestStopOfTheSpinesAloneDoesNotExpireAHeldInvite`, `TestOneNeighborCausesOneStopNoticePerInterval`,
  `TestStopThatOnlyPortalsShowRaisesTheAgeOfAHeldInvite`, `TestStopThatOnlyLighthousesShowDoesNotExtendACallersDeadline`, `TestStopIsForwardedOncePerIntervalIfTwoIndependentNeighborsAgree`.
  `TestStopOfAllRoutersDoesNotExtendACallersDeadline` and `TestStopOfAllRoutersRaisesTheAgeOfAHeldInvite` are expected to fail.
- **Later option,** on paper. The invite could state the caller's wall time, so that only a callee whose own clock contradicts its age waits for the caller's confirmation. A modified caller could then find the callee's clock error by
  bisection, and a clock that was set by hand shows its time zone. The confirmation before every ring remains the only safe fix. It is a choice between this ring, which needs a paused host and a lost CANCEL, and 0.7 s on every call.
