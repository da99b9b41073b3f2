# A repeated callback request shared the fate of the earlier one

- **Found by** an independent tester of the hotline (a model).
- **Symptom.** A confirmed request vanished when a failed instance returned, when the rejection of an earlier callback arrived late, or at a takeover by a standby that was still copying the table.
- **Cause.** A repetition was confirmed without a new record, and an end applied to everything at its key. The standby counted as connected before it had the table, which sent ended callbacks first.
- **Fix.** Each confirmation writes a record of its own, and an end names the confirmations that it has seen; see [the decision](../hotline-confirmations.md). Pending callbacks are sent first, and a standby counts only once both tables are stored.
- **Cost.** `application.dat` has a new format, which earlier releases refuse. Instances of different versions do not replicate. A member who repeats its request during a callback's ring is called again.
- **Tests.** `TestTwoInstancesLoseNoConfirmationAndConverge`, `TestReturningInstanceEndsOnlyTheCallbackThatItHasSeen`, `TestLateRejectionKeepsALaterRequest`, `TestLateAnswerKeepsALaterRequest`, `TestInstanceIsSynchronizedOnlyAfterBothWholeTables`, `TestTableOfRelease8bd45e4dOpensWhole`.
