# A held invite's age was too low after most neighbors' clocks had stopped

- **Found by** the explorer, seed 500175.
- **Symptom.** Three lighthouses and one of two spines stopped for 22.5 s. A held invite then reached the phone with an age that omitted the stop.
  It was marked stale, so it could ring only with the caller's own age. By reasoning, the phone could show a call as missed that had rung.
- **Cause.** The stopped majority confirmed the lighthouse's clock. The running spine showed the stop, but one neighbor is no proof.
- **Fix.** A lighthouse adds a stop that any one neighbor shows to the ages of its held invites. A jump above 2 minutes counts only if the
  previous link has shown a stop itself, because a neighbor that moves to another machine also jumps.
- **A bug in that fix,** found by a review (a model). Each neighbor's report of one stop was added, so a stop of 20 s made every held invite expire.
  Reports whose possible periods overlap now count once, with the longest duration.
- **Cost.** A neighbor that lies about its clock, or returns on a machine whose uptime is up to 2 minutes longer, makes held invites expire early.
- **Limits.** By reasoning, a stop above 2 minutes is still omitted if only one neighbor shows it, and no packet of the previous link arrives afterward.
  One simulated case, with a stop of 3 minutes and that neighbor cut off meanwhile, showed no expired invite.
  Two stops count as one if no neighbor shows both, and the link that shows the second was down since before the first was detected.
- **Tests.** `TestStopThatOneNeighborShowsRaisesTheAgeOfAHeldInvite`, `TestStopThatSeveralNeighborsShowCountsOnce`.
