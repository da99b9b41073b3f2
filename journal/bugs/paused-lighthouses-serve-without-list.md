# Open: lighthouses that were paused together serve without the list that they have missed

- **Found by** an independent reviewer of [an earlier fix](lighthouse-serves-without-missed-list.md) (a model), with real routers.
- **Symptom.** Two or three members of a group were paused while a list of 600,000 entries was installed elsewhere. They were ready 0.1 s after the pause, and revoked members rang for 2.5 s.
- **Cause.** The link between them stays open, so each kept the other's announcement from before the pause, and never counted as rejoining. A disconnected lighthouse was also awaited only after a start.
- **Attempt, undone (61305a78).** A lighthouse that had not run for about 3 s and had no lease discarded the other lighthouses' announcements, and rejoined as after a start. It awaited a disconnected
  lighthouse during the first 2 s after such a pause, or after the loss of its group.
- **Failed attempt.** Those 2 s alone passed the unit test, whose links had all closed, but changed nothing with real routers.
- **Why it was undone.** No revoked member rang with it. But a tester of the fix (a model) paused a group while another lighthouse was down, with no list involved.
  In the 2 s of waiting, 2 of 8 short calls to sleeping phones were lost without a refusal, and held attempts ended as `busy`. The bug only delays a revocation by its download.
- **Untried.** Holding the invites that arrive during the wait.
- **Partitions.** Members that keep running during a partition also serve until their download ends, if they have a lease before they reach a lighthouse with the list
  (`TestPartitionedPairServesOnlyWithTheListThatItHasMissed`, expected to fail). Members that keep their lease cannot tell that partition from a failure of the others. For those that lose it,
  a wait of 2 s from the rejoin would narrow the gap, but delay every return of a quorum while a lighthouse is down; that was not tried.
- **Test.** `TestPausedPairServesOnlyWithTheListThatItHasMissed` is expected to fail.

[Revocation rows](../revocation-rows.md) have since replaced the mechanism that this entry describes.
