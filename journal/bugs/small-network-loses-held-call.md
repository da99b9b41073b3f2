# With one group at each level, single restarts lost held invites

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** One lighthouse stayed down and the others restarted in turn, or one router at each level crashed twice. Phones that woke afterward showed no missed call.
- **Cause.** Such a lighthouse has four neighbors, and needs three to confirm an invite's age. It gave up after 3 s, and sent the restarted member no copy.
- **Fix.** It tries again after 12 s, when new links count. An invite for a suspended phone is also copied at once, marked as unconfirmed, and
  [is released without an age](link-outage-loses-held-call.md). Every stale copy carries the suspended version, which a restarted member does not know.
- **Cost.** A third round of copies after such a restart. The age of an unconfirmed copy is encoded an hour higher, so that no phone accepts it from a member of 569f4cb.
- **Second fix.** The invite for a killed phone was still lost if the others restarted within 12 s of each other. It is now copied too, and
  [dated by the neighbors' wall clocks](unconfirmed-age-needs-suspension-record.md). Test: `TestKilledPhoneShowsItsCallAfterAFastRollingRestart`.
- **Tests.** `TestHeldInviteSurvivesRestartsWhileAMemberOfTheOnlyGroupIsDown`, `TestHeldInviteSurvivesTwoCrashesAtEachLevelOfTheOnlyGroup`.
