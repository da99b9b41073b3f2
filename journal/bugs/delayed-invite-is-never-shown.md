# An invite that was delayed in a burst neither rang nor was shown as missed

- **Found by** an independent tester of recent fixes (a model). It was a regression of [the fix for rings that outlasted `busy`](ring-outlasts-busy.md).
- **Symptom.** Callers placed 200 calls at once to a phone with `MaxCalls` 900 and a round trip of 600 ms, and cancelled after 0.5 s. In two runs, 62 and 84 were never shown.
- **Cause.** While its send queue or quota was full, the callee gave an invite no verdict and recorded nothing. A CANCEL does not name the caller, so there was nothing to report.
- **Fix.** The phone keeps such an invite in its table. A later transmission rings or is refused. Otherwise the attempt is shown as missed at its CANCEL, at its timeout, or when the phone
  closes or suspends. The queues of missed calls in the core and in the SDK grow with `MaxCalls`, because a burst ends more than 16 attempts at once.
- **Cost.** Memory for up to `MaxCalls` invites. `Suspend` returns `ErrCallInProgress` for up to 20 s after a transmission of one. A phone with a push subscription sends a dismissal
  after the CANCEL, as for other missed calls, but none at the timeout.
- **Limit.** The phone keeps at most `MaxCalls` delayed invites. A further one would have got `busy`, which is not shown either, and its retransmission still gets a verdict.
- **Tests.** `TestDelayedInviteIsShownOnce`, `TestDelayedInviteOfAnIgnoredCallerIsNotShown`, `TestDelayedInvitesDoNotDiscardEachOther` and `TestMissedCallQueueHoldsABurst`.
