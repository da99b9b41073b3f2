# Privacy of call records

## Problem

Call records keep for days what a lighthouse had kept for 2 minutes, and add receipts, fetches and repeated pushes. A reviewer who had written none of it
read the code against three questions: what a dump shows, what a caller can learn, and whether a silent caller can cause a later frame at the callee's portal.

## Leaks that were fixed

| Leak | Found by | Fix |
| --- | --- | --- |
| A queued change held the exact time of its proposal, and stayed in freed memory for up to a minute. The times of a record and its claim gave the callee's round trip. | reading, and then the new audit in 16 of 16 records | The queue holds pointers, and clears each change. Rounding the time to a second was tried first, but the audit still found it, and a record may show only its minute. |
| Each freed batch held its entry's index and the exact time of its proposal, which dated the log. | the audit, in 5 of 8 runs, because batches and records share a size class | The commit clears that time. |
| A final message whose end record existed got its receipt at once, and any other after a commit. A blocked peer that repeated one after 4 minutes learned whether the phone had been awake. | reading | Every final message waits for a commit. |
| A push over the budget waited for it, up to 70 s, and its caller knew the time of that wake. | reading | The attempt waits in place of the push, and only while its caller could still ring. The client's throttled state is gone. |
| A fetch got no response while any pending attempt was 6 to 11 s old. A caller left one undecided and cancelled another, and the phone's retransmissions ended up to 15 s after that caller's last frame. | reading | A fetch does not wait for an attempt that an awake phone has been sent. |
| A former peer could store 1,024 end records for a sleeping phone, whose next wake fetched them one at a time. | reading | A new incarnation has no calls, so its registration erases them. |

The fix of the push has a price. The fifth short attempt of one caller within about 40 s may get no push, and is then reported at the next wake.

The refresh of a binding had fetched without a nonce, and so could report a live claim to its own claimant, which released it. A run on starved routers lost 12 of 18,000 rings, and a scenario reproduced this cause.
It now draws only a notice, which also removed the leader's only request of its own.

## What remains

**The order of the log.** The entries between a report and its acknowledgment count that phone's round trip, in commits of 25 to 100 ms.

| Option | Why not |
| --- | --- |
| The leader holds acknowledgments until the next second. | Each response waits for its commit, so a fetch of 16 records would take 16 s. A short distance would still show a near phone. |
| The phone delays them at random. | It does not cover the claim, which must be fast. A caller who marks the log with its own commits averages the delay away. |

**Shared commits.** A record for a sleeping phone takes one of the commits that an idle group permits at once, and an unknown address takes none. A commit
for every attempt would hide that, but would let any member make every group write. Neither channel was measured. The threat model states both.

## The audit

A record's neighbors in a log or a heap are arbitrary, so one match beside it means nothing. A finding needs the same kind of field at the same offset in five records.
For times that was too few: objects with a counter and a time, 150 ms apart and unrelated to calls, share the records' size class, and matched up to six in 2 of 16 runs. A time must
therefore be beside all records of one state. The audit would find the queued changes again, but not the batches, which it had met by the same chance.
The erasure takes a checkpoint and then a collection, at least 90 s. The audit therefore acknowledges the records first, runs its other checks meanwhile, and stops polling once a lighthouse is clean.
