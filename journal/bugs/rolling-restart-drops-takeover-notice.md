# A displaced device stayed online after a rolling restart

- **Found by** an independent tester of histories (a model), in 7 of 14 trials.
- **Symptom.** A device has an outage of 15 s during a takeover, and the three members of its group restart in turn meanwhile. It still showed `online` 100 s later.
- **Cause.** [The notices to repeat](displaced-device-stays-online.md) were only in each member's memory. A restarted member regained one only if its log still had the takeover.
- **Fix.** When a member becomes ready, the others copy their pending notices to it, each with its remaining lifetime. A drain waits for those copies. The phone gets
  the same frames as without a restart, and no disk gets the route.
- **Cost.** The optional field 0xBD of a member's notice, which 569f4cb ignores. Up to 4,096 copies from each member, in batches of 20.
- **Open.** If all members restart at once after a checkpoint, the device learns of the takeover at its next refresh. No fix is safe: a router would need the old route on a disk,
  or the phone would have to ask after each outage, [which marks it](displaced-device-stays-online.md).
- **Tests.** `TestNoticeOfATakeoverSurvivesARollingRestart`, `TestCopiesOfADisplacementCauseNoAdditionalNotice`.
  `TestNoticeOfATakeoverSurvivesTheRestartOfAllMembersAtOnce` is expected to fail.
