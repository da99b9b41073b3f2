# An interrupted wake or a rolling restart lost the missed call

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** `Close` or a network change during a wake, a `Suspend` before a late invite, or a restart of each lighthouse before the
  wake left neither a ring nor a missed call.
- **Cause.** A held invite was sent once and erased. A restarted member got no copy, and a release needed a spine link older than the invite.
- **Fix.**
  - An invite stays until its callee's verdict, its dismissal as missed or ignored, or its expiry. The leader releases it at each new version, and every member does 4.5 s later.
  - A member that reconnects gets a copy. Round trips to a majority of the neighbors confirm its age for a newer link.
  - After a move of slots, each old member passes its invites to a member of the new group.
  - A suspension lists the invites that the phone has received. A lighthouse that holds another sends it again, and does not confirm.
  - `Close` queues the pending missed calls, and `mist phone` and the mobile bindings read that queue to its end.
- **Cost.** One more frame for a missed call. A phone of 569f4cb dismisses nothing, and gets the invite four times after each registration for 2 minutes.
  A lighthouse of 569f4cb counts a dismissal as `invalid_lighthouse_layer`. A suspension has 66 more bytes, and waits for as
  long as a held invite is lost.
- **Memory.** The bound of 32 MiB counted 640 bytes for each invite's structures. A test measured 1,120, so it now counts 1,280.
- **Failed attempts.** Any older link that was still open confirmed the age, but the link to a dead neighbor stays open after a stop of the clock.
  Then one older link's round trip did, but that neighbor may have stopped too. The explorer found both. Without the dismissal, a tester saw an
  ended call's invite pass the callee's portals at each roam for 2 minutes.
- **A race in the first fix.** A fast rolling restart of real processes still lost the call in 1 of 5 runs. In the simulator, a restarted member got its copy
  before it had links to a majority of its neighbors. It could never confirm that copy's age, so no newer link could carry it. A member now gets a second copy when it becomes
  ready, and that replaces one which it cannot confirm. The same restart then passed 18 of 18 runs. It doubles the copies after a restart.
- **Open.** The lighthouses lose an invite if all that hold it restart at once. A caller that still waits restores it (`TestWaitingCallerRingsAfterTheLossOfAllHolders`),
  but an ended attempt is lost. `TestHeldInviteSurvivesTheLossOfAllItsHolders` is expected to fail.
  - **Tried.** After its timeout, a caller repeated the first fragment every 10 s, which can only be shown as missed. The call then survived the restart. But a caller
    must not learn whether its callee sleeps, so it repeats every unanswered attempt: 9 frames instead of 0 passed the portals of an awake callee more than 10 s
    after the call, which marks it there. The call was also still lost if the caller was switched off.
  - **Not built.** Invites on disk would leave a record of who was called, in blocks that cannot be erased. Sealed copies at another group would avoid that,
    but need a new exchange between groups for each push, and do not survive a restart of both.
- **Tests.** `TestInterruptedWakeShowsTheMissedCall`, `TestSuspensionWaitsForAHeldInviteThatWasLost`, `TestHeldInviteSurvivesARollingRestart`,
  `TestHeldInviteSurvivesARollingRestartWithLateSpineLinks`,
  `TestFollowerReleasesAnInviteThatTheLeaderLacks`, `TestHeldInviteFollowsItsSlot`,
  `TestShownInvitePassesNoPortalAgain`, `TestExitReportsQueuedMissedCalls`, `TestHeapOfShortInvitesStaysWithinTheBound`.
