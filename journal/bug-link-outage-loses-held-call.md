# Open: a lighthouse that has lost most of its links may not release a held invite

- **Found by** the explorer, seeds 501676, 503000 and 503326.
- **Symptom.** The phone wakes, and a held call neither rings nor is shown as missed.
- **Cause.** An invite's age is valid only while links to a majority of the neighbors show that the clock has not stopped. A pause or a
  partition ended those links, and no later link counted.
- **Partial fix.** A new link continues the previous one to the same neighbor once it has agreed with that link's clocks for 10 s.
  Seeds 501676 and 503326 pass. Test: `TestHeldInviteSurvivesTheLossOfAllLinks`.
- **Still open.**
  - A phone that wakes in the first seconds after the outage gets the invite only at a later registration. The first round trips of a link may be
    too long to show a stop. Repeating the release after the 10 s should fix this, and was not tried.
  - Neighbors that have rebooted cannot confirm the clock. If they and the stopped ones are half of all, the invite is lost, as in seed 503000.
    Releasing it anyway would bring back [an age that is too low](bug-stopped-majority-lowers-held-age.md).
- **Tests.** `TestWakeJustAfterTheLossOfAllLinksShowsTheHeldInvite` and `TestHeldInviteSurvivesARebootOfMostNeighbors`, expected to fail.
