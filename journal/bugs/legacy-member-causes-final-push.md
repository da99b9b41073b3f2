# A group with a member of 569f4cb sent a final push after a verdict

- **Found by** an independent tester of upgrades (a model), with real routers of both releases.
- **Symptom.** A new phone woke, decided a call and suspended, and got another push 100 s after the call.
- **Cause.** The old member does not pass a verdict on, so the others took the invite for undecided. They also ignored the decided calls that a suspension lists.
- **Fix.** A suspension erases the held invites that it lists as decided. That also covers a lost verdict. It costs nothing.
- **Still open** if the suspension reaches the old member too, which drops that list. The others then receive the same messages as for a phone whose released invite was lost, since the old
  member confirms that suspension as well. There the final push alone shows the call. Omitting it would replace an extra push by a lost call, and just while routers restart.
  The effect ends with the upgrade of the group's last member.
- **Tests.** `TestSuspensionThatListsADecidedCallPreventsItsFinalPush` fails without the fix. `TestSuspensionAtALegacyMemberAfterAVerdictCausesNoFinalPush` is expected to fail.
