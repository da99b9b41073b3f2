# A lighthouse confirmed a hang-up that it could not deliver

- **Found by** a developer (a model), in a survey of simulated faults for [late ends of calls](end-of-call-arrives-late.md).
- **Symptom.** If the peer's lighthouses lost their links to the spines for 6 s or more, the peer stayed connected until its regular probe, in 32 of 32 runs. So it did in 2 of 8
  runs in which they restarted after 3 s.
- **Cause.** The hang-up arrived from the sender's lighthouse and drew a [receipt](hangup-lost-after-close.md), so its repetitions stopped after 4 s. The peer noticed no outage.
- **Fix.** A lighthouse without a healthy spine or a complete table answers `unavailable` instead. Neither depends on the recipient. Idle links seem healthy until they lose a
  frame, so the phone requests a receipt for every repetition, and `unavailable` revokes an earlier one. None of those runs is late now.
- **Cost.** Up to four receipts for an unconfirmed end, where there was one. Such a group now counts as down: the sender repeats until it returns, or until the end's timeout, and
  [its portal shows that](retransmissions-mark-phone.md) as during any group's outage.
- **Tests.** `TestEndArrivesSoonAfterThePeersLighthousesRegainTheSpines`, `TestOneLighthouseWithoutSpinesDoesNotProlongTheRepetitions`.
