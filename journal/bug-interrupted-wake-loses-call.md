# An interrupted wake or a rolling restart lost the missed call

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** `Close` or a network change during a wake, or a restart of each lighthouse before it, left neither a ring nor a missed call.
- **Cause.** A held invite was sent once and erased. A restarted member got no copy, and a release needed a spine link older than the invite.
- **Fix.** Invites stay until they expire, are released twice for each version, and are copied to a member that reconnects. An older link's round
  trip confirms the age for a newer link. `Close` queues the pending missed calls, and `mist phone` and the mobile bindings read that queue to its end.
- **Cost.** One more frame for each wake, and an estimated 25 MiB for each member at the design load, within the unchanged bound of 32 MiB. A lighthouse
  now shows for the whole 2 minutes that a sleeping identity was called. An invite holds no route.
- **Failed attempt.** Any older link that was still open counted as that confirmation. The link to a dead neighbor stays open after a stop of the
  clock, and 2 of 1,500 explorer seeds found an age that was too low.
- **Limit.** A phone that suspends between a lost release and the second one sees the call only if it wakes again within the hold time.
- **Test.** `TestInterruptedWakeShowsTheMissedCall`, `TestHeldInviteSurvivesARollingRestart`, `TestExitReportsQueuedMissedCalls`.
