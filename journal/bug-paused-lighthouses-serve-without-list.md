# Lighthouses that were paused together served without the list that they had missed

- **Found by** an independent reviewer of [an earlier fix](bug-lighthouse-serves-without-missed-list.md) (a model), with real routers.
- **Symptom.** Two or three members of a group were paused while a list of 600,000 entries was installed elsewhere. They were ready 0.1 s after the pause, and revoked members rang for 2.5 s.
- **Cause.** The link between them stays open, so each kept the other's announcement from before the pause, and never counted as rejoining. A disconnected lighthouse was also awaited only after a start.
- **Fix.** A lighthouse that has not run for about 3 s and has no lease discards the other lighthouses' announcements, and rejoins as after a start. It awaits a disconnected
  lighthouse during the first 2 s after such a pause, or after the loss of its group.
- **Failed attempt.** Those 2 s alone passed the unit test, whose links had all closed, but changed nothing with real routers.
- **Cost.** While any lighthouse is down, one that was paused is unready for 2 s, like a restarted one. If its whole group was paused, calls get `busy` or no ring meanwhile.
- **Still open.** Members that keep running during a partition serve until their download ends, if they have a lease before they reach a lighthouse with the list
  (`TestPartitionedPairServesOnlyWithTheListThatItHasMissed`, expected to fail). Members that keep their lease cannot tell that partition from a failure of the others. For those that lose it,
  a wait of 2 s from the rejoin would narrow the gap, but delay every return of a quorum while a lighthouse is down; that was not tried.
- **Test.** `TestPausedPairServesOnlyWithTheListThatItHasMissed` fails without either part of the fix.
