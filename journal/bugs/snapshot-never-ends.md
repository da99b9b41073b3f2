# A snapshot on a slow link never ended

- **Found by** an independent tester of the registry (a model).
- **Symptom.** With one member demoted and 5 Mbit/s, ten snapshots started and none ended.
- **Cause.** Heartbeats waited behind up to 2 MiB of chunks, so the leader lost its quorum.
- **Fix.** The window starts at one chunk, and halves when receipts show 100 ms of queueing. A snapshot's chunks are bounded in bytes, push tokens included.
- **Cost and limits.** With real routers at 5 Mbit/s, 120,000 bindings took 37 s, or 283 s with push tokens (one run each).
  The bytes alone take 32 s and 249 s. A forced recovery adds 5 s.
- **Tests.** `TestSnapshotToTheOnlyFollowerEndsOnASlowLink`.
