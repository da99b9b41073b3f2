# A call back to a phone in its own ringback neither rang nor was reported

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** Alice ignored Bob's ring and called back while his attempt still ran. Her attempt timed out, and Bob never got a report.
- **Cause.** Bob's phone took every invite from a peer with whom it had a ringback for a crossed call, and acknowledged its record.
- **Fix.** The CANCEL of an attempt that has yielded says so. The callee omits the report only then, and only if its own call to that peer has had a ringback. Without that condition, 2 of 1,000 seeds of the explorer lost both calls.
- **Cost.** A crossed attempt is reported as missed if that CANCEL or that RINGING is lost. A released phone cannot parse the new bit, and learns of the end from the record.
- **Tests.** `TestCallBackToAPhoneInItsOwnRingbackIsReported`, `TestOnlyAnAttemptThatHasYieldedToACallOfThePhoneNeedsNoReport`.
