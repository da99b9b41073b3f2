# A call that met no leader was reported in the minute before it

- **Found by** an independent tester of histories (a model), as a lead: 10 calls that met a group without a leader were reported with a wrong minute.
- **Symptom.** In the simulated network, an attempt from the first second of a minute was reported with the minute before.
- **Cause.** A record that is committed late took its minute from the attempt's start time. That is a lower bound, which is rounded down twice.
- **Fix.** The leader adds the 2 s of that rounding. The record is then as late as that of an ordinary attempt, which has the minute of its proposal.
- **Not shown.** The tester kept no times, and suspected the minute of the late commit. No scenario gave that minute. A caller with an extended frame lifetime can still be dated up to 3 s early.
- **Tests.** `TestReportHasTheMinuteOfAnAttemptThatMetNoLeader` failed before. `TestReportHasTheMinuteOfAnAttemptWhoseLeaderWasPaused` covers the suspicion, and passed before too.
