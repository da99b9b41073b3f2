# A router used its wrong clock until it had a majority, and after it lost one

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** A relay or spine started with a clock 3 days ahead while phones roamed. Some showed `online` and never rang. A lighthouse 40 days ahead denied valid
  members for good. A running relay with such a clock stranded phones while the region's other host was down.
- **Cause.** The [correction by neighbors](wrong-clock-strands-phones.md) needs recent announcements of a majority. Links carry frames up to 500 ms before
  the first ones, and the correction ended when they expired.
- **Fix.** A router drops registrations and is not ready while the neighbors that have stated their time dispute its own, or that of its keyring
  (`internal/router/clock_gate.go`). Handshakes count, so that holds from a link's first frame. A correction lasts until the system clock is set, a majority
  contradicts it, or more neighbors support the system clock.
  The gate closes only for [a large error](clock-gate-stops-registrations.md).
- **Rejected.** Waiting for a majority at every start would stop a router with a right clock during an outage. Correcting by handshakes would bring back
  [an earlier bug](stale-neighbor-clock.md).
- **Cost.** A router with a right clock that has met mostly wrong ones since its start accepts no registration until more neighbors answer.
- **Limit.** A router cannot tell that its clock is wrong if most neighbors that it has met share the error. Such a lighthouse still denies valid members.
- **Failed attempt.** A denial for expiry carried a retry delay, and a registered phone obeyed it. That phone recovered, but a member that had really expired never got
  `denied` (`TestExpiredMembershipIsDenied`).
- **Second fix.** A denial has a nonzero *retry after* if expiry is its only cause. A registered phone then stays registered, reports that it is reconnecting, and retries about every
  4 minutes, if its certificate is valid by two clocks: its own, and the time in its last commit plus the time since, with a margin of 1 to 26 hours. The phone's clock alone
  would delay a true denial by that clock's error. Every other denial is final, as before, and so is each one at a phone or from a lighthouse of 569f4cb.
- **Its cost.** Calls reach a phone that has roamed up to 4.5 minutes after the clocks are corrected. Faster retries would [mark it at its portals](group-outage-marks-phones.md); these are under twice as
  frequent as an idle phone's refreshes. If both clocks were behind, a true denial is late by the smaller error.
  `TestExpiredMembershipIsDenied` advanced only the lighthouses' clocks, which is the input of this bug. It now advances the phone's too.
- **Open.** A denial during a login, a wake or a suspension, or over 255 days after the login, is still final, and the application gets `ErrDenied`. A new process has only its own clock, so a retry there could leave an expired member's
  `Login` without its error.
- **Tests.** `TestRouterThatStartsWithAWrongClockAcceptsNoRegistrationUntilItIsCorrected`, `TestClockCorrectionOutlastsItsMajority` and
  `TestHandshakesDisputeAClockWithoutAQuorum`. For the second fix, `TestPhoneRecoversFromADenialByWrongClocks`, `TestPhoneThatIsDeniedByWrongClocksRetriesRarely`,
  `TestExpiredMembershipIsDeniedAtOnceDespiteASlowPhoneClock` and `TestOnlyADenialForAnExpiryThatBothClocksContradictIsRetried`. `TestLoginRecoversFromADenialByWrongClocks` is expected to fail.
- **Third fix.** A handshake states the portal's time. A login, a wake or a suspension uses that as its second clock, and retries like a registered phone. That test passes, and
  `TestLoginOfAnExpiredMemberIsDeniedAtOnceDespiteASlowPhoneClock` covers the true denial. A push or a new `Login` retries at once.
