# Calls that had connected were counted as dropped

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** 24 members called a gateway at once. All calls connected, and `Status.DroppedCallCount` was 8.
- **Cause.** A claimed record counted toward the inbox's limit of 16 until the application's acknowledgment had committed. A burst evicted such records, and could evict those of missed calls.
- **Fix.** Claimed records have a limit of their own, 128. One that its phone releases moves to the limit of 16.
  Lowering the count at the acknowledgment of an evicted record was rejected: the phone may already have been told that count, and missed calls would still be evicted.
- **Cost.** The largest inbox grows by 124 KB. The stored format is the same, but an older member applies the same entries differently, so during a rolling upgrade its count can still be too high.
  The count also stays too high if over 128 calls await their acknowledgment, or if over 16 callers wait for a sleeping phone and then ring.
- **Tests.** `TestClaimsInProgressAreNotCountedAsDroppedAndEvictNoMissedCall`, `TestClaimsAndReleasedClaimsStayWithinTheirLimits`, `TestInboxWithEveryLimitReachedCanBeCopied`.
