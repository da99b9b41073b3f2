# A clock error of minutes stopped all registrations of a region or lighthouse group

- **Found by** an independent tester of recent fixes (a model).
- **Symptom.** A region's hosts restarted 6 minutes ahead. Its relays stayed `wrong_clock`, and its phones neither registered nor moved to another region.
  With the same error, a lighthouse group that had a quorum accepted no login.
- **Cause.** The [gate against wrong clocks](wrong-clock-without-a-majority.md) closed at an error of 5 minutes, although a handle tolerates hours. Half of
  the neighbors close it, but a correction needs more than half, so it could stay closed.
- **Fix.** The gate tolerates a quarter of the handle epoch, 6 hours by default. A handle sealed with that error opens for three quarters of an epoch, within
  which its phone registers again. A lighthouse tolerates at most 30 minutes, because it also decides when a membership ends.
- **Cost.** A lighthouse that no majority corrects can end a membership up to 30 minutes early or late, instead of 5.
- **Second fix.** A gated leader hands over to a ready member. It still campaigns, because calls need leases.
- **Failed attempt at ties.** A lighthouse's own clock decided a tie, so that one wrong clock did not gate a right lighthouse that had met only two neighbors (07086b1).
  An independent tester (a model) then had a member log in two hours after its expiry, through a tied lighthouse whose clock was behind. Calls that connected
  during such a tie also lost their hang-ups once the clocks were set, in 6 of 6 cases. Both are worse than a login that waits, so it was undone.
- **Failed attempt.** A gated relay reported that it reaches no spine, so that its portals were isolated. A roaming phone then rang again within a minute. But phones
  detach from isolated portals: with all relays gated for 5 minutes, a call between two registered phones did not ring.
- **Failed attempt with a new refusal.** In a prototype, a gated relay refused registrations with a new reason, and a phone without a working binding reported itself
  unreachable after 10 s of them. It ran on a real cluster of four regions, with the gates of one forced shut. An idle phone stayed online, and all 8 phones that roamed within that region
  were online in another after 44 to 49 s. But the SDK treats that report as a fault of its route: each phone first spent about 18 s on a WebSocket, and one with
  `Options.Region` kept alternating between UDP and WebSocket. A WebSocket [can be traceable](traceable-websockets.md), so it was not kept. A version without that step needs a new event and search rule
  in the SDK besides the new reason, and was not built. No refusal helps with gated lighthouses, because a phone cannot change its group.
- **Open.** A relay that all answering neighbors contradict stays gated, and its phones do not move. Opening its gate would bring back unusable handles.
  If two wrong clocks face two right ones, every lighthouse is gated once it has heard all announcements, so the leader has no successor. The first test of the
  handover had that setup, and passed only sometimes. The handover is now tested in virtual time. Opening the gate in that split has the effects of the failed attempt at ties.
- **Tests.** `TestClockErrorOfMinutesStopsNoRegistration` and `TestLeaderWithADisputedClockTransfersLeadership`.
  `TestCoreReadsTheClockDisputeOfItsRouter` fails if a real router does not pass the dispute to its core.
  `TestGroupAcceptsRegistrationsDespiteAnUncorrectedClockErrorOfDays`, `TestOnlyRelayAcceptsRegistrationsDespiteAnUncorrectedClockErrorOfDays` and
  `TestLighthouseWithARightClockAcceptsRegistrationsIfHalfOfAllClocksAreWrong` are expected to fail.
- **Later.** The [key clock](../key-clock.md) replaced the gate, and those three tests pass.
