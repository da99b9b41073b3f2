# Replicating inboxes beside a table that is copied live

## Problem

Bindings are never deleted, and the higher version wins. A snapshot, a checkpoint or a move can therefore read the live table in any
order, and replay can repeat entries. Call records are deleted: an acknowledgment erases the body, and 130 s later the call ID. With
the table's method, a stale copy would resurrect a record, a member that missed a deletion would keep it, and a conditional change
that is replayed over a newer copy would take another branch than it did at the leader. Each of those can be a second ring.

A group of 160,000 phones with a fifth of them off can hold 500 MB of records, so a copy takes many seconds, and the log goes on meanwhile.

## Options

None but the last was built, so the verdicts are reasoning.

| Option | Verdict |
| --- | --- |
| A revision for each identity, and the higher one wins, as for bindings. | An empty inbox must keep its revision for ever, which counts that identity's calls. A log index in place of the counter dates its last wake. |
| The leader evaluates each change, and logs unconditional writes. | Replay over a live copy converges. But the leader needs a second, speculative state for its uncommitted changes, or a claim waits for the previous commit of its identity. Deletions still need copies of whole ranges. |
| A copy-on-write snapshot at one index. | The sender keeps acknowledged bodies for the whole transfer, and the receiver stages a second copy. An interrupted transfer is lost. |
| Conditional changes in the log, and a log position on each copied range of keys. | Chosen. It is the page LSN of a database. The position is that of the copy, so it says nothing about an identity. |

The store is sorted by slot and identity, which gives ranges, needs no hash table, and keeps no order of arrival. A slot can hold 3 MB, so
a range must be able to end within one. A range can also grow between the start of a transfer and its turn, so the sender cuts each one
when it sends it, and appends the rest as a new chunk.

Positions are compared by term first. A forced recovery reuses indexes, and a member with part of a snapshot from the lost log would
otherwise skip the new entries. A first design refused a chunk that was older than the receiver's range. That deadlocks the same case:
the survivor's snapshot is older, and it cannot commit without that member. The receiver now keeps its newer parts, and confirms the chunk.

Whatever is not in the inbox cannot be a condition at the followers, because their bindings may be ahead of the log. The leader evaluates the
tenure of a claim, the ownership of the slot and the size of the group, and logs a void change or a limit.

## Time

A local timer for the 130 s would make the members differ. The leader logs a sweep of a 64th of the slots every second, unless it would
change nothing, and the third sweep erases an ID. No election can shorten that, because a new leader waits a whole period first. The cost:
a group whose leaders all last under 65 s never sweeps, and then refuses new attempts after two million.

## Eviction

The first specification left an evicted record as `acknowledged`. A flood could then have made a live attempt unclaimable. An evicted record
now keeps its state and nonce, and loses only its body. The count of drops can therefore include a call that rings afterward.

The count is reset by an acknowledgment that names its current value. A cumulative counter would be exact, but would have to outlive the
empty inbox. A delayed duplicate can erase a later count only if that is equal.

## Moves

Rows are copied before the release, and changed ones again after it. For inboxes, a delayed chunk of the first round could overwrite the
second, and the target would need the source's positions across elections and losses on both sides. Inboxes are instead sent only after the
release, when they no longer change. The slots are unserved meanwhile, so a step takes at most 2 MiB of them, or one slot.

## Lost claims

The phone's age rule is gone, so the group must refuse an attempt that may have been claimed in a lost history, for every device.

- The earlier rule applied to restored tenures only, from the member's start. A new device, or a new incarnation, escaped it.
- Applying it to every attempt older than the member's start would refuse the calls that outlast an ordinary restart.
- Chosen: the start of the history, which its ID already holds, and the time of the latest forced recovery, which is now stored. The
  slot's record carries the later of the two to the next group.

The first version dated every attempt by the earliest time at which its frame can have left the caller. A wrong guess was that 2 s of
allowance for the access link was all that a new network needed: the caller and the lighthouse each round the age up to a second, and the
first call of a new cluster did not ring, in two scenarios and five tests of the SDK. A group cannot tell a first start from a loss of all disks, so
without a restored binding, a forced recovery or an [earlier epoch](group-epochs.md) it now dates an attempt by its latest possible start. The gap needs a claim, the replacement of three
disks, a restart of all spines and a new election within about 2 s of the tap, and then the login of a device that has never registered.

## Tests

`TestCopiesAndReplayEqualTheWholeLog` compares three stores that exchange stale copies with one that applies the log. Two tests of the registry compare
the leaders' answers with a model under power losses, empty and restored disks, partitions, and moves with repeated chunks. They passed 400 and 600 seeds. Of six
mutants they caught four: no deletion by a copy, no inboxes in a checkpoint, none in a move, and no stored chunk. Replay without positions is caught by the
first test, and a change after the release by `TestNoChangeFollowsTheReleaseOfItsSlot`, which was added for it.

## Cost

One run each, on four vCPUs of a host with a load average of 40 to 60:

| | |
| --- | --- |
| Applying a claim or an acknowledgment, with its encoding and the sweeps (`BenchmarkApplyChange`) | 2.7 µs |
| Commits for 2,000 changes a second (`TestChangesShareTheCommitsOfLogins`) | at most 40 a second, as for logins alone |
| Heap of 512,000 records with 488 MiB of data (`BenchmarkFullInboxes`) | 851 MiB, with fragmentation |
| Their checkpoint, with 160,000 bindings and push tokens | 671 MiB in 9 s alone, and in 21 s with three members on one disk |
| A garbage collection of that heap on two processors | 188 ms |
| Resident memory of a router on that data | 1,028 MiB after the start, 1,564 MiB at most |

The checkpoint's timer still depends only on the number of bindings, so that inboxes do not delay the erasure of earlier routes. Full
inboxes thus cost about 2 MiB/s of writes.
