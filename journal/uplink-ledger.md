# The uplink of a country in crisis

## Problem

The target gives the largest country 150 Mbit/s each way. That is 6 Mbit/s at the size of `country-crisis.toml`, whose 8 Mbit/s allow for overhead that does not scale down.
At a1934f90 the workload peaked at 7.1 Mbit/s outbound and 7.4 inbound, and its worst window in that country was 65%.

## Method

A temporary patch counted each frame and packet on the links that cross the region's border, by the levels at both ends, class, size and flags. Those identify the message. Packets include
28 bytes of IPv4 and UDP headers. Every figure is from one run on 12 CPUs of a shared virtual machine. The first run refused logins and calls, so it understates the demand.

## The ledger before

These are kbit/s from 70 to 125 s, in the storm and without the nearest core site. *Transit* is between regional and global lighthouses. The other frames are those of global members in the country.

| Cause | Outbound | Inbound |
| --- | --- | --- |
| Invites, with the wakes that carry them | 670 | 470 |
| The whole invite again, for each refresh | | 1,280 |
| Refreshes of waiting callers | 990 | |
| Receipts, and replies without content | | 700 |
| Other registrations, and the replies to all | 790 | 740 |
| Reports, and requests to inboxes | 250 | 410 |
| Other messages of calls, and suspensions | 760 | 430 |
| Transit: invites | 590 | 400 |
| Transit: refreshes and receipts | 850 | 790 |
| Transit: the rest | 410 | 640 |
| Packet headers | 800 | 870 |
| Bare acknowledgments, probes, repairs, and members abroad | 140 | 140 |
| **Total** | **6,250** | **6,870** |

Waiting callers were the largest cause. A fifth of the callees are off, and after the power cut nearly all are. Each such attempt refreshes six times. A phone that loses power while awake keeps its route, so it was sent the whole invite each time.

## The floor

A domestic call between a regional and a global member must cross the uplink twice, because the global member's lighthouse may not see the region. With 575 attempts a second from that country, about 215 parties a second
use the global path and 240 the transit path.

After the changes below, the outbound frames other than refreshes and receipts take 3.75 Mbit/s at the peak, and few of them are retransmissions. That is the floor with today's handles and padding.
The refreshes add 1.3 Mbit/s. They cannot be removed, because a grant expires 9.5 s after the caller's last transmission, and no reply may show that the callee is off.

## Changes

| Change | Gain in kbit/s, outbound / inbound |
| --- | --- |
| An unresponsive callee gets only the call ID of a refresh, and a notice in place of the record. | 0 / 1,000 |
| Wakes [avoid lost portals](lost-portals.md), and so register once. | 140 / 40 |
| A refresh after a receipt is no retransmission, and frames for which no ring waits share packets. | 170 / 170 |
| Those frames carry no relay handle upward, and a committed registration waits 4 s before it asks again. | 360 / 0 |

Each gain is the difference in the affected rows of the ledger between two runs. The first two compare different periods, so they are rough. The peak of ten seconds is now 6.1 Mbit/s outbound and 5.9 inbound, in runs that refuse almost nothing at that time.
Of 5.9 Mbit/s outbound from 120 to 150 s, 5.05 are frames, 0.66 their packets' headers, and 0.2 acknowledgments, probes and repairs.

**I expected the headers to be a fixed cost, and they are not.** The full topology has about 25 times as many busy links, each with a similar rate of frames. So the target's 150 Mbit/s have no slack at the peak.

Idle links were not idle either. Each retransmission made a router probe all its silent links, every 350 ms, and under load some frame is always a retransmission. The full topology has 3,300 links between regional lighthouses and
the core, which that would have cost about 6 Mbit/s. Such a link is now probed once in 3 s.

| Option that was not built | Why not |
| --- | --- |
| A refresh every 4 s | It saves 3%, but one lost refresh would then let the attempt expire. |
| A receipt for every second refresh | It saves 1% outbound and 4% inbound, but two lost receipts would end the attempt as `unavailable`. |
| Shorter relay handles | They are part of the stored bindings. |
| A longer flush period | Each 10 ms adds 30 ms to a ring. |

The refreshes and their receipts are still a quarter of the outbound frames, and are the next limit.

## The loss of the core site

The late rings in the other countries had four causes. `go test ./internal/lab/scenario -v -run OfACrisis/site` measures the last two in virtual time.

| Cause | Evidence | Change |
| --- | --- | --- |
| A new leader pushed again for all waiting and recently cancelled attempts at once. | New calls were 0.6 to 1 s late just after the election, and again 3 and 8 s later, as the push schedule is. | It spreads those pushes over 3 s. |
| All acknowledgments of 10 s left when the old leader's fence ended. | Late rings 10 s after the election, and refusals at the relays. | It spreads them over 5 s. |
| A claim that met the election was dropped. | The phone repeated it after 1 s. | A member keeps it for the next leader. Late calls fell from 11 to 8 of 1,200. |
| A sleeping caller reaches an awake callee after about 1.5 s without that site, so one repair on an access link is too much. | About 1% of those calls were late throughout. | The confirmation and the claim are duplicated on the access links. Its gain was not measured separately. |

Two designs would remove 350 ms from the last case, and I built neither. A confirmation right after the handshake would cross a full uplink for each refused caller. Delivering the provisional invite needs a claim that ends
without a trace, and then a lost grant leaves a ringback without a ring.

## The runs

No complete run of the workload on one machine was valid, and no run was undisturbed. Its phones, routers and emulated links need about nine cores and wake often, and the host withheld 12 to 25% of the CPU time in the runs that measured it.
Routers then refused calls, in any window. [performance.md](../docs/performance.md#a-country-in-crisis) has the complete runs. Six more without a roll call had worst windows of 0 to 88% in that country, and two on another virtual machine
with an overcommitted host had 0%.

In the last five runs, the country had 99.76, 97.67, 98.83, 96.02 and 99.51% in the window before the crashes, and 99.02, 72.67, 91.62, 99.79 and 75.24% in the window after them.
Before the changes it had 98.07 and 87.72%. These runs are too noisy to prove a gain, and the bad windows after the crashes may hide a defect. No run had both the faults' windows and all others above 99%.

Two kinds of misses remain without any disturbance. One is the [awake callee with two dead portals](lost-portals.md#what-remains). The other, about one attempt in 2,000, waits 1.5 to 3 s for its push or ends as `callee_busy`. Those that I traced
suggest that the push for a caller of low priority was merged into an earlier, slow one. That merge protects the callee from floods, so I kept it.
