# Storage and snapshots of the registry

## Problem

A replica needs an fsync per commit that never blocks the event loop, at most 450 B of memory per binding, and
snapshots of 120,000 bindings (29 MB) that neither stall the loop nor double its memory.

## Library

One synced 1,250-byte record every 10 ms, 200 records, three alternating rounds, GOMAXPROCS 2, on a busy 32-vCPU VM.
CPU is per record, after subtracting the 215 µs of the sleep alone.

| library | CPU, µs | wall time, µs | modules | notes |
| --- | --- | --- | --- | --- |
| **tidwall/wal v1.2.1** | 285 to 580 | 610 to 865 | 5 | No checksums, no torn-write recovery, no directory sync. |
| pebble v2.1.7 | 600 to 715 | 675 to 895 | 31 | Complete, but links the Sentry client into every router, and needs memtables. |
| bbolt v1.5.1 | 680 to 820 | 1,265 to 1,295 | 2 | Two syncs per commit. Its mapping would count every row twice in the resident set. |
| hashicorp/raft-wal v0.4.0 | not run | | | Calls itself experimental, and stores the time of each segment. |
| preallocated file and `fdatasync` | 390 to 470 | 550 to 775 | 0 | The floor, for comparison. |

I expected preallocation to be far cheaper. It is not: the flush and its wake-ups dominate, so the gain has to come
from fewer commits (registry-group-commit.md).

tidwall/wal is the cheapest, and the price is `segment.go`, which adds what it lacks. Each record names the first
index of its write. Damage that is followed by a later write was synced, and stops the router; other damage is a torn
write, and is cut off. Treating all damage in the last file as torn would have been simpler, but would silently turn
two corrupt disks into two stale ones. The library was [later removed](registry-slow-disks.md#one-fsync-for-each-commit), and its format kept.

## Snapshots

Copying the table is 29 MB of memory and several milliseconds. Copy-on-write pages avoid the stall but not the memory.
Neither was built, because logging *results* instead of commands removes the need: rows merge by version, so any mix
of committed rows that is at least as new as index `i` is a valid snapshot at `i`. Checkpoints and transfers read the
live table 512 rows at a time. Merging one chunk took 0.39 ms on a machine with a load average above 100.

A wiped replica of 120,000 bindings was complete 0.65 s and 0.84 s (two runs) after its start, under calls and roams on that machine.

## Memory

A row is 240 B. On the Go heap, with the default GOGC, rows alone would take 480 B, so they live in anonymous
mappings. Lowering GOGC instead would make every call pay for more collections. The index is a built-in map from a
32-bit hash to a row number, which grows in small steps and holds no pointer.

Anonymous resident memory of a lighthouse process with 120,000 bindings, beyond the 5.5 MiB of an idle one, sampled
every 4 s under `mist sim --topology minimal` with a wipe of the leader:

| version | load | steady, B per binding | peak, during the transfer |
| --- | --- | --- | --- |
| df37dad | 1,000 roams/s offered, overloaded | 390 to 470 | 610 |
| 699e883: half the log retention, no cached segment, no reused write buffer | 100 roams/s | 335 to 390 | 420 |

The loads differ, so the table does not isolate that change, which removes about 3 MB of live heap by calculation.

## Format 2

A row's size followed from the spine handle's. Each record now names the wire version and size of its routes, and loading
drops a route of another format. The tag is in the record, not the envelope, so a log may mix formats and the migration
needs no step that a crash could interrupt. The envelope's version rose too, so that an old binary refuses the directory.

## Erasing earlier visits

A checkpoint started only when the log had tripled, so a quiet lighthouse kept every route. A fixed minute would write
42 GB a day for a table of 29 MB, and a fixed five minutes is needlessly long for a small one. The delay is 30 s plus 1 s per
chunk, which bounds timed checkpoints at about 100 KB/s. The Raft log is cleared up to the same index.

My first version also checkpointed right at a start, so that restarts cannot postpone the timer. The test failed: the stored
applied index lags, and the checkpoint copied the old rows along as its unapplied tail. It now follows the rejoin.

Clearing compacted entries is safe only while Raft has no output, since a queued append shares their bytes.

Not done: tidwall/wal and protobuf copy rows into buffers that they leave to the collector, and deleted blocks stay on the
device. Overwriting files would double the writes and guarantee nothing on flash.

## A failed fsync, then a restart

Linux marks the pages clean, so the next process read the record, synced without an error and counted it as durable. On ext4
over a loop device whose backing tmpfs was full, a remount then gave `record 2 at byte 118 is damaged or missing`.

| option | result |
| --- | --- |
| Leave a marker, or truncate, when the sync fails. | Not built. It needs a write to a failing disk, by a process that may be killed first. |
| Drop the file from the cache before reading it. | Not built. `POSIX_FADV_DONTNEED` is only advice. |
| **Copy the last segment to a new file at every start.** | Chosen: about 1 MiB. The same experiment loads all three records after the remount. |

## The layout of format 2

| layer | fields (big-endian) |
| --- | --- |
| envelope | uvarint length; CRC-32C (4); `mist`; format version (1); first record index of the same write (8); record |
| log, snapshot or checkpoint record | kind (1); route format; group (2); generation (4); term (8); applied index (8); two flags (2); base term and index (16); for each entry its term (8), length (3) and rows |
| rows record | kind (1); route format; rows |
| route format | wire version (1); size of a route (2). Format 1 has none, and its kinds lack the bit 0x80. |
| row | identity (32); version, tenure, device, incarnation, request ID (8 each); route: spine group (2), spine handle, key. Group 0 with a handle that starts with 1 is followed by a sealed push token (512). |
