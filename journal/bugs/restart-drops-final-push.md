# A rolling restart lost a call that needed a late wake

- **Found by** an independent tester of fixes (a model).
- **Symptom.** All lighthouses that held an invite restarted in turn. They kept it, but sent no final push.
- **Cause.** Only the notice of the first push scheduled it, and a copy of the invite did not.
- **Fix.** A stale copy says that the final push is outstanding (optional field `0x99`, or `0x9A` after a wake).
- **Cost.** 2 bytes in such a copy.
- **Limits.** The copy has no time of the wake, so the 29 s for a verdict start again.
- **Second fix.** One member was down, the others restarted within seconds, and a killed phone that woke after 116 s showed nothing. The
  [wall clocks](unconfirmed-age-needs-suspension-record.md) give only an upper bound on the age, up to 9.5 s too high, which then exceeded the hold time.
  A lower estimate could release an attempt that the phone has shown and forgotten. The phone now remembers its calls for those 9.5 s longer, so the lighthouse may state that much more.
  The routers keep nothing for longer. The profile keeps call IDs for 9.5 s more.
- **Tests.** `TestFinalPushSurvivesARollingRestart`, `TestKilledPhoneShowsItsCallAtTheEndOfTheHoldTimeAfterAFastRollingRestart`.
