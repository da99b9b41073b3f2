# A sleeping operator's logout was slow, could fail, and could ring

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** The logout took 7 s instead of 0.04 s, failed if another device had logged in, and let a waiting caller ring.
- **Cause.** The phone woke first to tell its hotline, so that three callers would not each wait for a ring timeout. The fence of a logout must outlast the acknowledgment of that wake. A displaced phone's wake
  also ended its tenure before the logout, and only referrals were screened meanwhile.
- **Fix.** The phone no longer wakes, because a user in danger needs a quick logout. An awake operator's phone defers direct calls while it reports its logout.
- **Cost.** The hotline does not learn of a sleeping operator's logout, which is an [open bug](../../docs/known-issues.md#hotline-operators).
- **Tests.** `TestSleepingOperatorLogsOutWithoutAWake`, `TestOperatorDoesNotRingWhileItReportsItsLogout`.
