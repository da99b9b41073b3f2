# With 1,000 portals, the portals refused no invite

- **Found by** an independent review (a model).
- **Symptom.** At 12 calls a second and a delay of 2 s, a limiter refused none of 707 invites.
- **Cause.** No limiter started below 20 calls a second, or fell below that. The floors of 1,000 portals exceed the design load, and those of the spines exceed the load of a group.
- **Fix.** The floor for new calls is half of the capacity estimate, between 3 and 20 a second. The estimate falls below 20 only while the delay is intolerable.
  The floor had also hidden that a portal averaged the reports of the spines, so that one slow spine would have made all portals refuse. It now takes their median.
- **Cost.** A portal with little load on a host with a standing delay of over 66 ms admits 3 calls a second, in place of 20.
  `TestRareInvitesPassWhateverTheDelayAndTheOtherKinds` therefore offers one call a second, in place of ten.
- **Tests.** `TestManyPortalsLimitTheirSharedLoad`, `TestManyPortalsHoldTheDelayFromTheStartOfAnOverload`, `TestOneSlowSpineOfThreeRaisesNoReportedDelay`.
