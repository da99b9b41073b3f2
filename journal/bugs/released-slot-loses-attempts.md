# An attempt went unreported while the target of its callee's move had no leader

- **Found by** an independent tester of the fixes for calls (a model), who paused two of the target's members between a release and its acquisition.
- **Symptom.** Short attempts to the released slots timed out, and their callees got no report.
- **Cause.** Neither group served the slot, so they referred the invite back and forth and then dropped it. No member kept its record.
- **Fix.** The source, which still has the binding, keeps an invite that the target has referred to it. The record then [follows the slot](end-lost-in-move.md) like any other uncommitted one.
- **A second bug.** The new test showed that every step of a move restarted the 10 s for which a leader withholds pending records. A phone's fetch then gave up, and the report waited for its next wake or suspension.
  The wait now restarts only while a slot is acquired and not yet settled.
- **Cost.** The source sends each such record to the target for up to a minute, also after the short gap of a normal move.
- **Limits.** The record is lost if the target takes over a minute, or if none of its members can be reached. [A later fix](released-slot-loses-callers.md) covers a released caller, and fetches during a long move.
- **Tests.** `TestAttemptIsReportedIfItEndsWhileTheTargetOfItsMoveHasNoLeader`, `TestAttemptRingsOnceIfItOutlastsAnOutageOfTheTargetOfItsMove`.
