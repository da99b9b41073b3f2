# A waiting caller that was deferred and then ignored caused a second push

- **Found by** an independent tester of the [wait for a deferred screening](unreadable-contacts-lose-call.md) (a model), in 30 of 32 trials.
- **Symptom.** `ScreenCall` defers for 6 s and then ignores a caller that still retransmits. A second push follows after 30 s, or after 100 s if the phone has suspended.
- **Cause.** The phone dismissed an ignored retransmission only within 4.5 s of a commit, and otherwise relied on the stale release. That had arrived during the deferral.
  The [earlier fix](ignored-caller-causes-final-push.md) covered only cancelled attempts.
- **Fix.** The phone dismisses an invite whenever `VerdictIgnore` ends its deferral.
- **The same mistake elsewhere.** A deferral that suppressed an age query, as after a late wake, left no entry. `Suspend` did not wait for it, and no dismissal followed. It now leaves one.
- **Cost.** One frame to the phone's own lighthouses. The caller gets nothing.
- **Test.** `TestWaitingCallerThatIsIgnoredAfterADeferralCausesOnePush`.
