# A clock error of minutes stopped all registrations of a region or lighthouse group

- **Found by** an independent tester of recent fixes (a model).
- **Symptom.** A region's hosts restarted 6 minutes ahead. Its relays stayed `wrong_clock`, and its phones neither registered nor moved to another region.
  With the same error, a lighthouse group that had a quorum accepted no login.
- **Cause.** The [gate against wrong clocks](bug-wrong-clock-without-a-majority.md) closed at an error of 5 minutes, although a handle tolerates hours. Half of
  the neighbors close it, but a correction needs more than half, so it could stay closed.
- **Fix.** The gate tolerates a quarter of the handle epoch, 6 hours by default. A handle sealed with that error opens for three quarters of an epoch, within
  which its phone registers again. A lighthouse tolerates at most 30 minutes, because it also decides when a membership ends.
- **Cost.** A lighthouse that no majority corrects can end a membership up to 30 minutes early or late, instead of 5.
- **Second fix.** A gated leader hands over to a ready member. It still campaigns, because calls need leases. A lighthouse's own clock decides a tie, so one wrong
  clock no longer gates a right lighthouse that has met only two neighbors. During that tie it answers `unavailable` instead of denying an expired membership.
- **Its cost.** During the tie, an expired member's phone retries instead of getting `denied`, and a lighthouse whose clock is behind can admit it.
- **Failed attempt.** A gated relay reported that it reaches no spine, so that its portals were isolated. A roaming phone then rang again within a minute. But phones
  detach from isolated portals: with all relays gated for 5 minutes, a call between two registered phones did not ring.
- **Open.** A relay that all answering neighbors contradict stays gated, and its phones do not move. Opening its gate would bring back unusable handles.
  Untried: a new refusal that moves only the phones that must register.
  If two wrong clocks face two right ones, every lighthouse is gated once it has heard all announcements, so the leader has no successor. The first test of the
  handover had that setup, and passed only sometimes. The handover is now tested in virtual time. Untried: treating that split as a tie.
- **Tests.** `TestClockErrorOfMinutesStopsNoRegistration`, `TestGroupAcceptsRegistrationsDespiteAnUncorrectedClockErrorOfDays`,
  `TestLeaderWithADisputedClockTransfersLeadership` and `TestLighthouseWithATiedClockDeniesNoMembershipForItsExpiry`.
  `TestOnlyRelayAcceptsRegistrationsDespiteAnUncorrectedClockErrorOfDays` and
  `TestLighthouseWithARightClockAcceptsRegistrationsIfHalfOfAllClocksAreWrong` are expected to fail.
