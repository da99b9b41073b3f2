# Slow disks: latency is not a queue

## Problem

A limiter refused registrations while the oldest uncommitted proposal was older than 500 ms. On a disk whose fsync takes 600 ms, every
proposal is that old at any load. The limiter fell to its floor of 7 logins a second, although a commit holds 512 rows however long it takes.

`workloads/slow-disk.toml` reboots 1,500 phones on such disks. One run each on `minimal`, on a busy machine:

| variant | slowest login | elections after the first | ring success |
| --- | --- | --- | --- |
| before (3cda0bb) | 202 s | 8, for 9 attempts to hand over | 99.87% |
| with the three changes below (4665a57) | 9.9 s | 0 | 100% |

The changes were measured together there. Each has a test in virtual time that fails without it.

## Emulating the disk

| option | verdict |
| --- | --- |
| a setting or environment variable of the router | A hook in the product, and no way to measure an earlier release. |
| FUSE, or `dm-delay` | They need a mount, and so privileges. |
| **a seccomp filter that reports each fsync to the simulator** | No privilege and no hook. It also delays the fsyncs of a compaction, which the deterministic simulation does not model. |

## Admission

| option | verdict |
| --- | --- |
| Raise the target. | Not built. Any target fails on a slower disk. |
| Limit by the wait for a proposal. | Not built. Four proposals fill the pipeline within 100 ms, so that wait is a commit latency too, at any load. |
| **Refuse when the backlog is full.** | The pipeline commits 2,048 rows per latency, so a bound in requests is a bound in latencies. This deleted the limiter. |

Logins may fill half of the backlog. The rest is for resumed registrations, so a wake waits for one more commit at most. The check precedes
the public-key operations. `TestLoginStormOnSlowDisksIsNotRefused` covers it.

## Elections

The elections had two causes, and neither was the load.

- A compaction adds two fsyncs, and a new segment two more. A write then waits over 2 s, and the leader took its disk for stalled.
  The timeout now grows by six commit latencies. When only the leader's disk stalls, the other two commit quickly, and it stays 2 s
  (`TestLeaderStaysWhileEveryDiskIsSlow`).
- A vote waits for the disk, so it arrived after the election's timeout of 0.6 to 0.9 s, and most handovers took two or three terms.
  That timeout now includes twice the latest write's wait (`TestElectionSucceedsOnSlowDisks`).

## One fsync for each commit

[Slow disks still refused calls](bugs/slow-disks-refuse-calls.md) near the design load. Each row is one run of 400 calls a second among 8,000 phones, nine in ten asleep, on four CPUs of a busy machine.
Every fsync of the group takes longer for 40 s. The delays are those of the calls that rang, without the push service's.

| Variant | fsync | Refused | Rang within 20 s | Median; 99th percentile |
| --- | --- | --- | --- | --- |
| Before | 400 ms | 33% | 67% | 4.0; 5.7 s |
| Only the pipeline of 128 entries and 2 MiB | 400 ms | 4% | 96% | 4.3; 6.8 s |
| Only one fsync for each write | 400 ms | 0 | 100% | 2.1; 2.8 s |
| Both | 400 ms | 0 | 100% | 1.0; 1.9 s |
| Both | 600 ms | 0 | 100% | 2.0; 2.8 s |
| Both, and Raft may send 4 MiB ahead in place of 2 | 600 ms | 0 | not counted | 2.1 s |

The runs of both changes allowed 4 MiB of proposals. Raft sent only 2 MiB of them ahead, and more gained nothing, so the two bounds are now one.
A ring waits for two commits. Each waits for the running fsync and then for its own, so about three fsyncs are the limit of this design.

A later run of the final bound, on a busier host and with other changes of admission, had medians of 1.2 and 2.2 s. It refused 10 calls at 400 ms, too few for the blurred counters to show the reason,
and 2.7% at 600 ms, for which only the portals' `handshake_overload` was counted.

At 480 calls a second and 600 ms the registry refused nothing either. The routers' two CPUs were then too few for the phones' retransmissions, and 11% of the calls were refused elsewhere.

| Option | Verdict |
| --- | --- |
| Larger segments of tidwall/wal | Not built. The library keeps the last segment on the heap, and must be closed for a compaction. Only its append was still in use, so it is gone. |
| Checkpoints in files of their own | Not built. A chunk shares the fsync of the entries around it, so it costs bytes and no latency. |
| Overlapping fsyncs, which would save the wait for the running one | Not built. Recovery takes a later write for proof that the earlier one was synced. |
| Bounds that grow with the measured commit latency | Not built. On a thin link between the members, a longer pipeline raises that latency itself. |
