# The storm after a cut

## Problem

At full size, a cut of 70 s overloaded the country's portals, and calls across the border had not recovered 55 s after the repair. [The earlier attempt](uplink-ledger.md#after-the-repair-of-a-cut) had only spread the ends of calls.

## The ledger

These are one phone's packets to its region's portals in 30 s of a cut, in virtual time. An idle phone sends 2.6 keepalives and 3 probes of its NAT in that time.

| The phone | Before | After |
| --- | --- | --- |
| logs in | 3.5 frames, 11 keepalives, 7 probes | 1, 9, 7 |
| has woken for a call that failed | 5.5 frames, 13 keepalives, 7 probes | 1, 9, 7 |
| has hung up, with a global home | 11 frames, 14 keepalives, 5 probes | 2, 5, 5 |
| has hung up, with a regional home | 13 frames, 4 keepalives, 4 probes | 3, 3, 4 |

**Wrong guess: the phones' search causes the handshakes.** During the cut, phones kept their attachments. At the repair, a login or a wake caused 0.2 further handshakes, because one portal recovered before the other, or a foreign one before both.
A portal's core already refuses a handshake in 0.5 µs, and accepts one in 153 µs, so I did not change it. The [SDK's own search](bugs/sdk-search-during-a-cut.md), which no simulator runs, was expensive.

A temporary patch also counted each second's bytes on the uplink, in a quarter of `country-cut-share.toml` with 4.3 Mbit/s. Before the cut the country sent 3.5 Mbit/s. From 2 to 4 s after the repair it offered 12.9, of which 7.2 were the links'
repairs. The excess was logins (1.4), wakes with the priority of an admitted call (1.0), and the CANCELs of attempts that had failed during the cut (1.0). No frame from before the repair was among them, because links close after 3 s.
The portals got 13,600 data packets a second late in the cut and 19,400 after the repair, against 8,700 before. They now get 11,400 and 12,800.

## Options

Each row is one run of that quarter on 5 or 6 CPUs of a busy machine. It counts the eligible attempts across the border that missed their ring, of about 4,000 in the 50 s after the repair.

| Change | Back at 99% after | Misses after the first second |
| --- | --- | --- |
| None (the simulator fell behind) | not within 40 s | |
| Only the relays' pacing, as with older phones | 21 s | 440 |
| Only the phones' backoff | 31 s | 720 |
| Both | 19 s | 52 |
| Both, and [no renewal of a tenure during the cut](bugs/call-waited-with-the-logins.md) | **1 s** | 9 |

The phones' delay alone cannot fit every uplink, because a phone does not know the backlog. The relays' pacing alone cannot slow the ends of calls, which no router refuses, or wakes that claim an admitted call.

| Tried or considered | Why not |
| --- | --- |
| A lowest rate of logins that doubles every 12 s, so that a foreign queue cannot starve them | It overtook an uplink of 250 kbit/s after 20 s, and 12 of 60 calls were late. The pacing now ends if its lowest rate does not drain the queue. |
| The backoff of 30 s for a CANCEL by identity too | Its round of four transmissions then kept a regional caller awake for a minute. It now has one transmission in a cut. |
| The same delay for hang-ups, with which the figures on this page were measured | [Their peers stayed busy](bugs/delays-after-a-repair.md) for up to 30 s. |
| The same delay for hang-ups in a region without a home | After the outage of 40 s in `reconnection.toml`, 54 hang-ups took over a minute. Their time counts from the repair only in a cut. |
| Start the gates' own limiter at its floor | It shares a rate between calls and logins, and starts only at a queue of 70 ms, at which the regional lighthouses refuse calls too. |
| Return a caller whose wake a cut has stopped to its suspension | It would never search, and so never leave a region whose routers alone are cut off. |
| A portal that delays its notices by kind of phone | It must not know the kind. |

## Other workloads

These are single runs on the same busy machine. The later code also has other changes of admission.

| Workload | Before | After |
| --- | --- | --- |
| `country-cut-share.toml` on 14 CPUs: back at 99% after; ring success within the home during the cut, and after it | 31 s; 99.76%; 96.3% | 1 s; 99.95%; 99.92% |
| The quarter with a cut of 10 s: back at 99% after | | 4 s |
| The quarter with all routers on two CPUs: back at 99% after; ring success within the home during the cut, and after it | 31 s; 99.84%; 94.3% | 1 s; 99.54%; 99.77% |
| `country-cut.toml`: back at 99% after; within the home | 5 s; 99.97 to 100% | 1 s; 99.99% |
| `reconnection.toml`: ring success in the 10 s after the repair, and from then on | 95.8%; 100% | 97.0%; 100% |
| `thin-uplink-storm.toml`: the largest region's worst window | 98.3 to 99.7% | 99.5% |

Neither run of `country-cut-share.toml` is valid: its simulator started 5 to 15% of the arrivals late before, and about 1% after. The earlier figures of `country-cut.toml` and `thin-uplink-storm.toml` are those of the manual. A cut of an hour has run only in virtual time, with three phones.

## What remains

Logins now wait for spare capacity, [for about 30 s at most](bugs/jitter-starved-logins-after-a-cut.md). The figures here predate that limit. In that workload the slowest, which started with the cut, completes about 48 s after the repair. That was 52 s before, and is 36 s with only the phones' backoff, which costs calls.
Phones of earlier releases still send their wakes at the notice, and so do all phones their hang-ups.

**The run on two CPUs did not stay recovered.** A shortage of CPU time 24 s after the repair overflowed the inbound uplink, which the returning phones kept 90% full. The spines' links then held their rates at about 75% of the capacity
for the remaining 25 s, and a third of the calls across the border were late. I did not find out why those limits did not grow. The outbound direction was nearly full meanwhile, and its queue is part of their round trip.
