# Open: a rolling restart loses a call that needs a late wake

- **Found by** an independent tester of fixes (a model).
- **Symptom.** All lighthouses that held an invite restarted in turn. They kept it, but sent no final push.
- **Cause.** Only the notice of the first push scheduled it, and a copy of the invite did not.
- **Fix.** A stale copy says that the final push is outstanding (optional field `0x99`, or `0x9A` after a wake).
- **Cost.** 2 bytes in such a copy.
- **Limits.** The copy has no time of the wake, so the 29 s for a verdict start again.
- **Still open.** One member is down, and the others restart within seconds. A killed phone that wakes after 116 s shows nothing. From the code: the
  [wall clocks](bug-unconfirmed-age-needs-suspension-record.md) give only an upper bound on the age, which then exceeds the hold time. No fix was tried.
  A lower estimate could release an attempt that the phone has shown and forgotten.
- **Tests.** `TestFinalPushSurvivesARollingRestart`. `TestKilledPhoneShowsItsCallAtTheEndOfTheHoldTimeAfterAFastRollingRestart` is expected to fail.
