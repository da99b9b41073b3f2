# A busy callee ignored calls that started within 7 s of its suspension

- **Found by** an independent tester of recent fixes (a model), with the SDK.
- **Symptom.** After 520 rings and `Suspend`, the first new call rang. The other attempts that started within 7 s of the suspension, 7 of 16, neither rang nor were shown as missed.
- **Cause.** The first ring evicted a restored call. [Its best bound](restart-with-full-memory-ignores-calls.md) is the time of the record plus `FrameLifetime` and `FenceMargin`,
  and the phone refused every attempt that had started before that.
- **Fix.** While its oldest entry is a restored one, the memory holds up to 1,024 calls, so a new ring evicts nothing. A record still holds 512, and a horizon for the others.
- **A regression of the first version,** found by a tester of the fix (a model). The record omitted missed calls first, so each start showed the newest again.
  It now omits the oldest calls (`TestRecordOfAFullRestoredMemoryKeepsItsMissedCalls`).
  A further tester (a model) found that an omitted missed call then hid new attempts for 7 s. It now has the bounds of a ring (`TestMissedCallThatARecordOmitsHidesNoLaterAttempt`).
- **Cost.** Up to twice the memory, for about two minutes after a start or wake.
- **Limit.** By the code, the bound still applies after 512 further rings, or if a second record that had to omit calls is restored. It then hides only attempts that started within 7 s of the first record.
- **Tests.** `TestCallsRingAfterAnImmediateWakeWithAFullMemory`, `TestRestoredMemoryIsBoundedAndCoversEveryRingAlsoInItsRecord`.
