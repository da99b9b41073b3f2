# One cut link stalled a move of slots

- **Found by** an independent tester of the registry, and a review of the journal (models).
- **Symptom.** No slot moved while the target's leader lacked a link to one spine, or to the source's leader. Released slots were not served.
- **Cause.** The target waited until it reached as many spines as the source. A move's messages named one router, and took no detour.
- **Fix.** The target counts spine groups. The messages go to the other group's leader by the route that signaling takes, so a follower
  passes them on. An export no longer ends when its next hop changes: the receipts name the leader that holds its rows.
- **Cost.** A source of 569f4cb still counts spines, and a member of that release drops such a detour, so a move may wait until both groups are upgraded.
- **Tests.** `TestMoveEndsWhileTheTargetLeaderLacksOneSpine`, `TestMoveEndsWhileTheLeadersHaveNoLink`.
