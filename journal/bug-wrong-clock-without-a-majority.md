# A router used its wrong clock until it had a majority, and after it lost one

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** A relay or spine started with a clock 3 days ahead while phones roamed. Some showed `online` and never rang. A lighthouse 40 days ahead denied valid
  members for good. A running relay with such a clock stranded phones while the region's other host was down.
- **Cause.** The [correction by neighbors](bug-wrong-clock-strands-phones.md) needs recent announcements of a majority. Links carry frames up to 500 ms before
  the first ones, and the correction ended when they expired.
- **Fix.** A router drops registrations and is not ready while the neighbors that have stated their time dispute its own, or that of its keyring
  (`internal/router/clock_gate.go`). Handshakes count, so that holds from a link's first frame. A correction lasts until the system clock is set, a majority
  contradicts it, or more neighbors support the system clock.
  The gate closes only for [a large error](bug-clock-gate-stops-registrations.md).
- **Rejected.** Waiting for a majority at every start would stop a router with a right clock during an outage. Correcting by handshakes would bring back
  [an earlier bug](bug-stale-neighbor-clock.md).
- **Cost.** A router with a right clock that has met mostly wrong ones since its start accepts no registration until more neighbors answer.
- **Limit.** A router cannot tell that its clock is wrong if most neighbors that it has met share the error. A denial by such a lighthouse is still final:
  the phone cannot tell it from a revocation, and stays offline until its next login, also after the clocks are corrected.
- **Failed attempt.** A denial for expiry carried a retry delay, and a registered phone obeyed it. That phone recovered, but a member that had really expired never got
  `denied` (`TestExpiredMembershipIsDenied`). Both tests give the phone the same input. Untried: letting the phone's wall clock decide, which delays the denial if it is slow.
- **Tests.** `TestRouterThatStartsWithAWrongClockAcceptsNoRegistrationUntilItIsCorrected`, `TestClockCorrectionOutlastsItsMajority` and
  `TestHandshakesDisputeAClockWithoutAQuorum`. `TestPhoneRecoversFromADenialByWrongClocks` is expected to fail.
