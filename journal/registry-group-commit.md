# Group commit

## Problem

A roam may cost 300 µs over all levels, and a group at the design load sees 100 a second. A commit is three fsyncs
and eight frames. At that rate each request arrives alone, so batching whatever is ready batches nothing.

## Measurements

`mist sim --topology minimal`, 24,000 phones, no calls, `ProposalInterval` changed by overlay at 066f7c0. CPU is that
of all three lighthouses per roam, after subtracting the idle phase. One run each, on a 32-vCPU VM with a load average
of 25 to 68, so use the ratios.

| interval | µs at 100 roams/s | µs at 1,000 roams/s | registration p50 / p99 at 100/s, ms |
| --- | --- | --- | --- |
| none | 3,180 | 1,570 | 4 / 12 |
| 50 ms | 860 | 190 | 29 / 53 |
| **100 ms** | 590 | 150 | 56 / 103 |
| 200 ms | 360 | 120 | 104 / 202 |

A commit costs about 3 ms, of which the fsyncs are about 1.7 ms (registry-storage.md). At 100 roams/s with no other
traffic, about 200 µs more is the wake-up and link acknowledgment of the request itself, which calls would share.

## Decision

100 ms (410b89b). 200 ms is cheaper, and I set it first. But a roaming phone retransmits after 400 ms, and with 80 ms
between sites a roam takes about 320 ms before any batching, so most would be sent twice. The cost of the wait is
that a roaming callee is unreachable for 50 ms longer on average.

**The target is missed at 100 roams/s per group:** the commits alone cost about 300 µs per roam there. It is within
reach at ten times that rate.

Three exceptions keep the wait from hurting elsewhere:

- An idle group has credit for five immediate proposals, so a demo or a test never waits.
- 128 waiting requests are proposed at once. They cost 25 µs each.
- Logins wait 25 ms (63793ab). A closed-loop client slows down with every wait: registering 20,000 phones took about
  11 s at 100 ms and 9 s at 50 ms (one run each, on a very busy machine). A login may also need two round trips.

## Applying before the local fsync

With asynchronous writes etcd/raft applies only entries that are on the local disk. In the deterministic simulation a
leader with a stalled disk then blocked roams until it handed over, and 35 of 12,452 attempts missed. The proposal
was to hand over after 500 ms instead of 2 s, which would cause elections on disks that are merely slow. Instead the
replica tells Raft at once that the entries are stable, and holds back only its acknowledgments and votes (df37dad).
A committed entry is on two other disks, so applying it is safe.
Afterward 0 of 2,796 attempts missed (`TestFailover` in `internal/simnet/explorer`, 800 seeds).

## Fixed times replace the credit

With call records, the credit for five immediate proposals was a side channel. A member calls an address of its own group, and then times its own roams. A record for an existing phone has used
one credit. In the deterministic simulation, 20 roams took 1,557 ms after a call to a phone that is off, and 1,457 ms after one to an unknown address (`TestOwnCommitsDoNotShowThatAnAddressExists`).

| Option | Result |
| --- | --- |
| Commit at a constant rate. | Not built. An idle group would write 40 times a second, and each index would date its entry. |
| Charge a credit for an unknown address too. | Not built. The time of a phone's own response cannot be imitated. |
| Propose only at multiples of 25 ms, and only if something waits. | Chosen. Both series take 1,502.5 ms. A wait depends on nothing but the request's own arrival. |
| The same, with roams at multiples of 100 ms | A roam that joins another's earlier commit shows that commit. One that may not join waits 38 ms longer in a busy group. |

A ring in an idle group takes 13 ms longer (72 to 85 ms, the mean of 50). A group that gets only roams, at 100 a second, commits 40 times a second in place of 10. One with calls already did, because each
claim shortened the interval to 25 ms. The three exceptions above are now one: a full batch does not wait.
