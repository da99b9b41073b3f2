# `Suspend` failed until the attempt's timeout after a short `VerdictDefer`

- **Found by** an independent tester of the [wait for a deferred screening](unreadable-contacts-lose-call.md) (a model), in 9 of 9 trials. That fix caused it.
- **Symptom.** An awake phone defers one invite, and its caller dies. Although `ScreenCall` defers no more, each `Suspend` fails for 100 s. An exit then loses the call.
- **Cause.** The suspension waited for the deferred entry, which was screened again only at a retransmission or at the attempt's timeout.
- **Fix.** During a suspension the entry is due once its retransmission is overdue, and is then screened every second. An abandoned suspension restores the attempt's timeout.
- **Rejected.** Making the entry due at once would show a waiting caller as missed, whose next retransmission rings (`TestWaitingCallerRingsASuspendingPhoneAfterDeferredScreening`).
- **Cost.** `Suspend` completes no earlier than 2 to 11 s after the last deferred transmission, depending on the attempt's age.
- **Tests.** `TestSuspensionCompletesAfterTheDeferredScreeningOfADeadCaller`. `TestSuspensionJustAfterADeferredScreeningShowsTheCall` only logged the suspension's delay, and now bounds it.
