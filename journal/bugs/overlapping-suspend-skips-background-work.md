# A suspension that overlapped the wake skipped the renewal and the return to listed portals

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** With `Suspend` alone or during `Resume`, none of 6 wakes renewed a membership that had 2 days left. A phone that suspended right after each `Resume` stayed on its unlisted portals.
- **Cause.** Both checks ran only in a step that began in the state `online`, and the suspension passed its phase in the step of the commit. It did not know the probe of the listed portals at all.
- **Fix.** The phase lasts while either check is due or in progress, and both run after a step's events. The renewal waits for a download of the directory, and its certificate is written outside the step.
- **Cost.** Behind a block, a suspension waits for the probe's timeout when a check is due. Those intervals double up to an hour.
- **Tests.** `TestSuspendThatOverlapsTheWakeRenewsTheMembership`, `TestPhoneThatSuspendsAtOnceReturnsToListedPortals`.
