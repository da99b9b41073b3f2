# An end record stayed in the inbox of a running phone

- **Found by** the final check of a scenario that pauses the callee's leader.
- **Cause.** The deposed leader resumed within its lease, lacked the record, and so confirmed the acknowledgment without a commit. When the phone fetched the record again, it took it for acknowledged. For a call record it already repeated the acknowledgment.
- **Fix.** It now does so for an end record too.
- **Not changed.** Such a leader can also confirm the acknowledgment of a call record that it lacks, and the next process then reports that call again, which the promise permits. A commit for every unknown ID would let a phone write to the log at will.
- **Test.** `TestEndRecordThatArrivesAgainIsAcknowledgedAgain`.
