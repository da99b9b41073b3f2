# A clock error of minutes stopped all registrations of a region or lighthouse group

- **Found by** an independent tester of recent fixes (a model).
- **Symptom.** A region's hosts restarted 6 minutes ahead. Its relays stayed `wrong_clock`, and its phones neither registered nor moved to another region.
  With the same error, a lighthouse group that had a quorum accepted no login.
- **Cause.** The [gate against wrong clocks](bug-wrong-clock-without-a-majority.md) closed at an error of 5 minutes, although a handle tolerates hours. Half of
  the neighbors close it, but a correction needs more than half, so it could stay closed.
- **Fix.** The gate tolerates a quarter of the handle epoch, 6 hours by default. A handle sealed with that error opens for three quarters of an epoch, within
  which its phone registers again. A lighthouse tolerates at most 30 minutes, because it also decides when a membership ends.
- **Cost.** A lighthouse that no majority corrects can end a membership up to 30 minutes early or late, instead of 5.
- **Open.** A larger error still stops registrations until the clock is set. Portals stay ready beside gated relays, so their phones do not move. One wrong clock
  gates a right lighthouse that has met only two neighbors. A gated leader keeps leading. No fix for these was attempted in code. Opening the gate after a timeout would bring back
  unusable handles and wrong denials.
- **Untried.** A portal that is not ready while all its relays are gated, a transfer of leadership, and counting a router's own clock in a tie that outlasts its start.
- **Tests.** `TestClockErrorOfMinutesStopsNoRegistration`. `TestGroupAcceptsRegistrationsDespiteAnUncorrectedClockErrorOfDays` and
  `TestLeaderWithADisputedClockTransfersLeadership` are expected to fail.
