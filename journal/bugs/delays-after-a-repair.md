# Calls waited for a phone's own delay after a repair

- **Found by** an independent tester of cuts on real processes (a model). All three bugs came with [the spread after a repair](../cut-storm.md), which no release has.
- **Symptom.** 10 s after a repair, 6 of 10 redials rang after 11 to 22 s, 5 of 6 calls of third members ended as `busy`, and a logout could fail. A phone without a push subscription, or a waking `mist phone`, rang up to 22 s late.
- **Cause.** A hang-up waited for up to 30 s, and its peer stayed connected. The delay of a wake relied on a push, but applied also without a subscription. `mist phone` did not read the push's `resume` while a login was in progress.
- **Fix.** A hang-up leaves at the notice. Only the CANCEL of an attempt without a response is delayed, until a message of the callee or the phone's departure. A wake is delayed only if the lighthouses hold the phone's token.
  `Status.IsWakeDelayed` reports that delay, and `mist phone` reads commands during it.
- **Tried.** Sending the delayed hang-up at a redial or at a message of the peer repaired the redials, but 5 of 6 third members still got `busy`. A busy callee must not probe its peer for them, because any caller could then time frames to that peer.
- **Cost.** The hang-ups of a cut reach the uplink within the portals' notices, which take up to 7 s. In one run of a quarter of `country-cut-share.toml`, calls across the border were still back at 99% after 1 s.
- **Tests.** `internal/lab/scenario/repair_delay_test.go`, `TestHangupsArriveAtTheNoticeOfARepair`, `TestCommandsDoNotWaitForAWakeThatARepairDelays`.
