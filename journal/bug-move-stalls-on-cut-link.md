# Open: move stalls on cut link

- **Found by** an independent tester of the registry, and a review of the journal (models).
- **Symptom.** No slot moves while the target's leader lacks a link to one spine, or to the source's leader.
- **Cause.** The target waited until it reached as many spines as the source. A move's messages take no detour.
- **Fix.** The target counts spine groups. The link between the leaders has no fix yet.
- **Tests.** `TestMoveEndsWhileTheTargetLeaderLacksOneSpine`, and `TestMoveEndsWhileTheLeadersHaveNoLink`, which is expected to fail.
