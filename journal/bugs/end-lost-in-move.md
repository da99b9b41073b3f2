# A move of slots lost a confirmed hang-up, a CANCEL or a record

- **Found by** an independent tester of the lighthouse groups (a model), on real processes for the hang-up and by reading for the CANCEL.
- **Symptom.** A caller hung up while its callee was out of coverage and the callee's slot moved. The caller had its receipt, and the callee stayed connected. About 1% of such calls failed.
- **Cause.** A change that follows the release of its slot is void, and the leader sent the receipt after any commit, also a void one. A CANCEL and an attempt have their receipt before the commit. Members kept those records, but discarded them once the slot had moved.
- **Fix.** A final message whose slot has moved gets no receipt, so its retransmission is referred to the next owner. That depends only on the slot, and shows nothing of the recipient. The old leader passes its uncommitted records to the next owner, until they are a minute old.
- **Cost.** A new kind of referral, which an older lighthouse drops as malformed. Each such record is sent once a second for up to a minute, because it has no acknowledgment.
- **Tests.** `TestHangupThatMeetsTheReleaseOfASlotIsStored`, `TestCancelThatMeetsTheReleaseOfASlotIsStored`, `TestAttemptThatMeetsTheReleaseOfASlotIsReported`.
