# A tab that froze during a write blocked the other tabs for 60 s

- **Found by** `TestLockReachesEveryTab`, which once took 86 s instead of 46 s.
- **Symptom.** A new tab could not open the storage until Chromium ended the frozen tab's transaction "due to inactivity".
- **Cause.** A write reads the owner's token and then stores its entries in the same transaction, which therefore needs the page to run. So does an automatic commit.
- **Fix.** The event `freeze` aborts such a transaction. A record's write is repeated when the page runs again, and checks the token anew. Transactions that read nothing first commit explicitly.
- **Cost.** A restore that a freeze interrupts fails, and the user must repeat it.
- **Tests.** `TestTabThatFreezesDuringAWriteBlocksNoOtherTab`.
