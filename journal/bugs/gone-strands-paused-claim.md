# A missed call was never reported if its caller was gone during a paused claim

- **Found by** the explorer's seed 675 at af5de511 (`no-recovery`, "still has call records").
- **Symptom.** A callee paused its claim for lack of a grant, and then received a delayed `gone`, because the caller had restarted or been displaced. The attempt neither rang nor was reported for as long as the callee's process lived.
- **Cause.** `reportEnd` released the record only of a claim in progress. The call closed, and its attempt stayed in `StateClaiming`, in which the phone ignores the record in every fetch.
  A CANCEL avoided that only because its handler first reset the call's state.
- **Fix.** `reportEnd` and `enterEndedState` treat a paused claim like one in progress, and the CANCEL's special case is removed.
- **Cost.** One inbox request follows that `gone`, as it does for a claim in progress.
- **Tests.** `TestAttemptIsReportedIfItsPausedClaimLearnsThatTheCallerIsGone`.
