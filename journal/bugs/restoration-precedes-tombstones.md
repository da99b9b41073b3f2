# A group restored displaced devices before its tombstones were back

- **Found by** an independent tester of the [tombstones](displaced-device-restores-itself.md) (a model).
- **Symptom.** A displaced device resumed just after its group had lost all disks. It rang for up to 256 s, and showed `online` until its next refresh.
- **Cause.** Spines returned 64 records a second, and nothing waited for them. A late tombstone only hid the binding.
- **Fix.** The first request that claims a version above the table's makes the leader fetch all records, with one batch per spine in flight. Such requests wait
  until each spine has finished or been silent for 3 s. A takeover does not wait. When a tombstone still arrives late, each member scans its table, and the leader
  sends the device the notices of a takeover.
- **Rejected.** Delaying readiness would slow every restart. Asking for one device's records would show a spine the hash together with a region.
- **Cost.** The first restorations at each leader wait a round trip per 64 records, or 3 s if a spine is down or runs an earlier release. A seized spine can extend that
  to 256 s. Beyond 1,024 waiting requests, phones must repeat theirs. A member hashes its table again after new records from a spine, at 512 rows per 20 ms.
- **Tests.** `TestDisplacedDeviceThatResumesDuringADataLossIsNotRestored` and `TestLateTombstoneSupersedesAnIdleRestoredDevicePromptly` fail without the fix.
  With real routers and 2,000 other takeovers, 6 of 8 displaced devices rang before the fix, and none after it.
