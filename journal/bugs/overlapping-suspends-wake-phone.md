# The first of two overlapping Suspends returned nil, and the phone woke again

- **Found by.** An independent tester of the SDK (a model).
- **Symptom.** Two calls of `Suspend` started 0.3 s apart. The application exited when the first returned nil, and the next call was only shown as missed.
- **Cause.** `Suspend` wakes a suspended phone to register its subscription. The second did so just as the first returned, which used up the record of the suspension.
- **Fix.** A successful `Suspend` returns only when all overlapping ones have finished. It returns `ErrSuspendAbandoned` if the phone is then awake.
- **Rejected.** Giving the second the result of the first is right only if both have the same subscription.
- **Cost.** The first call lasts as long as the last.
- **Test.** `TestPhoneSendsNothingAfterTheFirstOfTwoOverlappingSuspendsHasReturned` in `client`.
