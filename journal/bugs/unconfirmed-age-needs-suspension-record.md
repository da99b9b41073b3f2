# An invite with an unconfirmed age was also lost for a phone that was not killed

- **Found by** the explorer (`lost-call`), in 6 of 16,614 seeds.
- **Symptom.** After restarts, partitions or clock stops around its lighthouses, a phone registers, and a held call neither rings nor is shown as missed.
- **Cause.** That of [the loss for a killed phone](link-outage-loses-held-call.md): no holder can confirm the invite's age. A phone shows such an invite
  only by the record of the suspension during which it arrived, and only in that tenure.
  - Seed 9005790: the phone was cut off and had not suspended, so the lighthouse never sends the invite.
  - Seeds 9004657 and 9013069: the suspended phone logged in without its record.
  - Seeds 9005537 and 9007693: the phone woke, and was killed before the invite's release.
  - Seed 9004615: the phone woke, and began another suspension with a new tenure before the release.
- **Fix.** Neighbors announce their wall clocks, which outlast a reboot. A holder stores the attempt's start by the clocks of a majority, and each stale copy carries it
  (optional field 0x96). If the links have not confirmed the age in 12 s, and a majority has announced its time on the current links, the latest of those clocks gives the age.
  The invite is stale, so it never rings by that age. An age below the holder's own, or above the hold time, leaves the decision to the suspension's record as before.
- **A fault of the first version.** It also used the majority's time at the release. In seed 9310487 most neighbors had stopped with the holder, and the age was 4 s too low.
- **A fault of the second version.** It used only the neighbors that were connected at the release. In seed 7720124 (`expired-invite`) all of those had stopped, and the age
  was 3.7 s too low, although a rebooted member had announced the right time earlier. The latest clock of any neighbor since the attempt's start now counts
  (`TestWallClockAgeKeepsAStopThatANeighborHasShown`). So does a clock that was ahead and has been corrected.
  In seed 11007092 a member restarted while all its neighbors stood still, got a copy whose age lacked that stop, and dated it 11 s too low by their clocks.
  The holder's own wall clock now counts too (`TestWallClockAgeIncludesAStopOfAllNeighbors`).
- **Rejected.** The phone could tell what it has shown from hashes of old call IDs, or from the version at which it last forgot one, but both record a call in the profile.
  The holder's own wall clock alone is not enough, because it stops with its machine.
- **Cost.** A stale copy has 6 more bytes, and a restarted member also gets unconfirmed copies for phones that had not suspended. The age is about 6 s too high, plus the lead
  of the fastest clock, which shortens the hold time by as much.
- **Limits.** A call can be shown again if the holder's clock stops unnoticed, and every connected
  neighbor's wall clock, or those of a majority and of the phone, are behind by as much from then on.
- **Fix, without a start time.** A holder that had not heard a majority of its neighbors since its own restart stored no start time. If most of them then rebooted, an invite for
  a phone that had not suspended was never released (seed 7741011). It now takes the earliest of its own clock and those that it has heard. Its own clock also counts at the release,
  so the age is too low only if all those clocks were ahead, and the holder's then stops unnoticed. Waiting for a later majority would date the invite too late after such a stop alone.
- **Fix, with a clock that is minutes ahead.** To a lighthouse, one clock that is ahead looks like the only one that has not stopped, so it cannot decide. If a majority's clocks put the
  invite within the hold time, it now sends the start time in place of an age (optional field 0x96). The phone shows a missed call if its own wall clock agrees, and never rings.
  It dismisses the invite in either case, so that no lighthouse learns its clock's error.
- **Open.** The call is still lost if the phone's clock is minutes wrong as well. If both clocks are ahead, every machine sees what it sees after a stop of the majority,
  when the call may have rung and been forgotten. A phone whose clock is behind cannot rule that stop out if its error began after its last registration.
  An earlier error can be measured, as a reviewer (a model) noted.
  `TestKilledPhoneWithAWrongWallClockShowsItsCallBesideAWrongRouterClock` is expected to fail. The phone's error alone loses nothing (`TestKilledPhoneWithAWrongWallClockShowsItsCallAfterReboots`).
- **Failed attempt.** Each registration reply carried the lighthouse's wall time. The phone saved its offset from that, and the next process added it to its own clock. In virtual time,
  that showed the call for constant errors of -3, 3 and 7 minutes. But the phone cannot tell a constant error from one that was corrected while it was off. After such a correction,
  it lost the call in all three cases, and with the error of 7 minutes and a stop of the majority it showed a rung call as missed. Today's code passes these four runs.
  The open test still failed, and the attempt also changes the protocol and the saved record.
- **Tests.** `TestUnreachablePhoneShowsAnInviteWithAnUnconfirmedAge`, `TestLoginAfterASuspensionShowsAnInviteWithAnUnconfirmedAge`,
  `TestWallClocksDoNotReleaseAnInviteThatThePhoneHasForgotten`, `TestSuspendedPhoneShowsAnInviteThatWrongWallClocksCannotDate`, `TestWallClockAgeIncludesAStopThatOneNeighborShows`.
  `TestInviteForAKilledPhoneSurvivesRebootsBesideAWrongWallClock`, `TestPhoneClockRefusesAForgottenInviteThatAStoppedMajorityReleases`,
  `TestInviteThatIsHeldJustAfterARestartSurvivesRebootsOfMostNeighbors`.
