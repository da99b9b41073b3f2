# A lighthouse that had lost most of its links did not release a held invite

- **Found by** the explorer, seeds 501676, 503000 and 503326.
- **Symptom.** The phone wakes, and a held call neither rings nor is shown as missed.
- **Cause.** An invite's age is valid only while links to a majority of the neighbors show that the clock has not stopped. A pause or a
  partition ended those links, and no later link counted.
- **First fix.** A new link continues the previous one to the same neighbor once it has agreed with that link's clocks for 10 s.
  Seeds 501676 and 503326 pass. Test: `TestHeldInviteSurvivesTheLossOfAllLinks`.
- **Second fix.** A phone that woke in those 10 s got the invite only at a later registration. A release that no link may carry is now repeated every 4.5 s.
  A phone normally suspends after a second, so its suspension also waits, until the links are 12 s old.
- **Third fix.** Neighbors that have rebooted never confirm the clock, as in seed 503000, and releasing the invite anyway would bring back
  [an age that is too low](stopped-majority-lowers-held-age.md). But a missed call needs the age only to prove that the phone has not shown and forgotten it.
  An invite that arrived during a suspension was at most 2 minutes old when that began, so the suspension's record lists it if it was shown.
  After the 12 s the lighthouse sends it as cancelled, with the highest age and the suspended version (optional field 0x93). The phone keeps its record's call IDs
  for 2 minutes after the wake, and shows any other such invite as missed. A caller that still waits has retransmitted by then, and rings.
- **Cost.** After an outage, `Suspend` can take 12 s longer, and an invite can pass the portals later than 10 s after the wake. After a stop that no neighbor shows,
  a call can be shown as missed more than 2 minutes late. A phone of 569f4cb ignores an invite of that age.
- **Limits.** By reasoning, a call could be shown again if the phone forgot it while the reply to its suspension was lost, and the lighthouse's clock then stopped unnoticed.
- **Fourth fix.** A killed phone has no complete record, nor has one that suspended within 2 minutes of a takeover. It would have to save that it has
  shown a call, for as long as its version lasts, and the profile must not hold that. The lighthouse therefore first tries [its neighbors' wall clocks](unconfirmed-age-needs-suspension-record.md).
- **Tests.** `TestWakeJustAfterTheLossOfAllLinksShowsTheHeldInvite`, `TestHeldInviteSurvivesARebootOfMostNeighbors`, `TestHeldInviteSurvivesAClockStopOfAllItsHolders`,
  `TestWaitingCallerRingsAfterARebootOfMostNeighbors`, `TestInviteWithoutAnAgeDoesNotRepeatAMissedCall`,
  `TestInviteForAKilledPhoneSurvivesARebootOfMostNeighbors`.
