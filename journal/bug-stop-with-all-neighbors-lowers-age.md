# A router whose clock stops with all its neighbors understates ages

- **Found by** the explorer at ada4f09 (`expired-invite`): seeds 9002733 and 9017550 for a portal, and 9003373, 9004063 and 9016360 for a lighthouse.
- **Symptom.** A portal passed on delayed invites up to 17 s after their deadlines, so an ended attempt can ring. A lighthouse released a held invite
  whose age was up to 16 s too low. By reasoning, a call that has rung elsewhere can then ring again in the first case, or be shown as missed in the second.
- **Cause.** Only a link to a running neighbor shows a stop. The neighbors' [quarantine](bug-stopped-clocks.md) lasts 10 s, but held invites and
  the phones' samples of a portal's clock last longer. A neighbor whose own stop overlaps shows only the difference.
- **Similar seeds.** In 9013695 and 9015378 the stops of a lighthouse and its neighbors overlap in part, and the age is 1.2 and 3.9 s too low. Their cause is unconfirmed.
- **Open.** No fix was tried. A router that has proved its own stop could report it on each link that has outlasted the stop.
  A portal would then start a clock epoch, and a lighthouse add the duration to its ages.
- **Tests.** `TestStopOfAPortalWithAllRelaysDoesNotExtendACallersDeadline` and `TestStopOfALighthouseWithAllNeighborsRaisesTheAgeOfAHeldInvite` are expected to fail.
