# A Suspend that started just before another returned woke the phone

- **Found by** an independent tester of the core (a model).
- **Symptom.** A second `Suspend` started 2 ms before the first returned nil. The phone woke again, and stayed online when the second's context ended.
- **Cause.** Calls [shared a suspension](overlapping-suspends-wake-phone.md) only until the network confirmed it. One that started during the write of the record, or between the first call's result and its return, was taken for a call on a sleeping phone.
- **Fix.** In both periods a call shares the suspension if it has the same subscription, and the application has acknowledged no call since. Otherwise it has something to send, and wakes the phone as before.
- **Rejected.** Any `Suspend` of a sleeping phone could return at once. A released program may rely on its wake, which also finds a subscription that is gone.
- **Cost.** None is known.
- **Tests.** `TestSuspendSharesASuspensionThatIsBeingSaved`, `TestSuspendSharesTheSuspensionOfACallThatHasYetToReturn`, `TestSuspendReplacesTheSubscriptionOfASuspensionThatIsBeingSaved`.
