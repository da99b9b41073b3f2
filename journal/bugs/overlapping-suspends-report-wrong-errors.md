# Overlapping calls of `Suspend` returned errors with a wrong cause

- **Found by** an independent tester of recent fixes (a model).
- **Symptom.** Some of three or four calls returned `ErrNotOnline` or `ErrSuspendAbandoned`, without any login or logout.
- **Cause.** One call could start its suspension after another had seen the phone online. [An earlier fix](overlapping-suspends-wake-phone.md) also reported any
  failure of the last call to the others as `ErrSuspendAbandoned`.
- **Fix.** The calls run one at a time. A call suspends again if a later one has woken the phone and failed.
- **Tests.** `TestManyOverlappingSuspendsAllSucceed` and `TestSuspendSucceedsAfterAnOverlappingOneWakesThePhoneAndFails` in `client`. Both fail without the fix.
