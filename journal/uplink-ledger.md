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

## The second round

The first complete run at [full size](country-at-full-size.md) uploaded 152 Mbit/s before the peak of the storm. Its lighthouses sent 68 of them, in 39,000 packets a second for 36,000 frames. The goal was 15% of slack, or 128 Mbit/s.

**Headers.** The transit group followed from the bytes of the regional party's identity, and its regional group from its slot. So all 14 × 25 pairs of groups were busy, and their frames seldom shared a packet.
The slot now selects both (8e78312f). Groups own ranges of slots, so about 50 pairs are busy, and each transit group has the same share as before. A retransmission also probes only the idle transit links of its own target.
One machine has one regional group and cannot show this gain.

**Frames** (ba09dfe2). The gains are the ledger's rates from 120 to 150 s times the bytes saved, in kbit/s.

| Change | Bytes | Outbound | Inbound |
| --- | --- | --- | --- |
| A refresh after a receipt has an attempt handle of 18 bytes in place of the box, from the phone | 255 to 210 | 100 | |
| The same between lighthouses, where it also omits the reply handle | 140 to 45 | 230 | 160 |
| The receipt of a transmission with a box carries that handle | 62 to 80 | −16 | −25 |
| Frames without a route abbreviate the sender handle | 24 fewer | 125 | |
| First acknowledgments and hang-ups omit the reply handle and tag between lighthouses | 143 to 89 | 70 | 60 |

In valid runs the peak fell from 6.16 to 5.53 Mbit/s outbound, and from 6.00 to 5.67 inbound. That includes 89e8359c, which sends the first ACK as best effort. A transit group also no longer needs an X25519 operation for two thirds of the refreshes.
With a fix of the idle links' probes, a ninth of the full size on separate machines then peaked at 15.7 Mbit/s outbound where it had needed 19, which is 141 at full size. **That is 6% of slack, so the goal is missed.**

| Option that was not built | Why not |
| --- | --- |
| The transit group remembers each attempt's next group, so a refresh needs no handle | A dump would then tie call IDs to a region for 11 s. |
| A handle of 4 bytes, which fits the receipt's unused field | A running lighthouse could change or compare such handles, and so learn the next group. One AES block is the least that hides it. |
| A dictionary on each link for the repeated handles | It could save a fifth of the frames' bytes, but only if a phone's frames kept to one link, which would triple the relays' packets. |
| Invites to the nearest member of the transit group | A provisional invite of a global caller always comes from a leader, so one from a follower would mark a regional peer. |

**What stands in the way.** Frames alone are now 4.5 Mbit/s outbound and 4.7 inbound, or 113 and 117 at full size. No kind of frame has more than about an eighth of that except invites, which are compressed and have a quarter.
Each upward frame still has 90 to 164 bytes of handles and IVs, and each downward one about 75. The relay handle is part of the stored bindings. The rest is about 70 bytes for each packet, of which 44 are IP, UDP and the authentication tag.

## After the repair of a cut

`country-cut.toml` is back at 99% within 5 s of its repair, but a ninth of the full size, cut during the storm, took about 30 s. One machine shows the same with that cut, from 70 to 140 s, added to `country-crisis.toml`.

| Size | Uplink | Slack at the storm's peak | Calls across the border are back at 99% |
| --- | --- | --- | --- |
| The workload's | 6 Mbit/s | 5% | not within 40 s |
| Half | 3.4 Mbit/s | about 15% | after 27 s |

The cause is capacity. Every global member who has rebooted during the cut still has to log in, which is 5,600 phones at the workload's size. Their replies alone take 28 Mbit, or half a minute of 15% of slack.
The start makes it worse. The relays' gates are open when the links return, so at half size the first 3 s offered 6.5 to 8.0 Mbit/s, of which the links' repairs were up to half. The links then limited their rates to 60 to 70% of the uplink for 8 s.

**Wrong guess: the waiting ends of calls,** which no router refuses, were about 1 Mbit/s of that burst. Spreading them over 15 s left an offered load of 5.9 Mbit/s, because the logins and repairs alone overflow the uplink. That one run was
on a busy host and not valid, and I did not keep the change. All these runs precede the changes that let an uplink's limiter recover faster.

An earlier valid run of `country-cut.toml` had only 99.81% within the home. Of its 19 misses, 18 were refusals within 2.5 s, 20 s after the last fault. That fits a stall of the host, for whose backlog routers no longer refuse ([stalls.md](stalls.md)). I did not reproduce it:
three complete runs of d5f6c75c had 99.97 to 100%.

**One `lost-call` is unexplained.** It came in a run of ab2b8d99 on 10 CPUs, 25 s after the repair, when a test suite started on the same CPUs. A global caller dialed a killed regional callee, which was pushed after 2.9 s.
The caller got `overload` after 5.6 s and redialed. The callee's wake took 5 s to commit, and it then rang for the redial. It reported the first attempt neither then nor at its next wake. No other attempt explains the push, and the routers' logs were not kept.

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

In the first round, no complete run of the workload on one machine was valid, and no run was undisturbed. Its phones, routers and emulated links need about nine cores and wake often, and the host withheld 12 to 25% of the CPU time in the runs that measured it.
Routers then refused calls, in any window. Three complete runs had worst windows of 50 to 68% in that country. Six more without a roll call had worst windows of 0 to 88% in that country, and two on another virtual machine
with an overcommitted host had 0%.

In the last five runs, the country had 99.76, 97.67, 98.83, 96.02 and 99.51% in the window before the crashes, and 99.02, 72.67, 91.62, 99.79 and 75.24% in the window after them.
Before the changes it had 98.07 and 87.72%. These runs are too noisy to prove a gain, and the bad windows after the crashes may hide a defect. No run had both the faults' windows and all others above 99%.

**They hid none.** I ran the same code (f8a7db84) on an idle machine of 32 vCPUs, and recorded each second's steal time and the longest delay of a sleeping thread. The first four runs end 12 s after the storm, so they check no promise. The last two are complete, and ran side by side.

| Code | Steal | Valid | The country's worst window | The others, over the run | Misses in the country: awake callee, push, other |
| --- | --- | --- | --- | --- | --- |
| f8a7db84 | 3% | yes | 99.57% | 99.98% | 2, 2, 2 |
| f8a7db84 | 14% | no | 99.38% | 99.90% | 5, 5, 6 |
| f8a7db84 | 19% | no | 99.26% | 99.97% | 3, 10, 6 |
| ba09dfe2 | 0.2% | yes | 99.39% | 99.96% | 4, 5, 1 |
| ab2b8d99 | 3% | yes | 99.40% | 99.94% | 4, 4, 4 |
| ab2b8d99 | 3% | yes | 99.40% | 99.96% | 5, 9, 1 |

No attempt of that country was refused. The workload uses 12 to 13 cores there, so the earlier runs on 12 to 16 shared CPUs, with their steal time, were saturated. The worst window has 400 to 500 attempts,
and comes just before or after the crashes. It had 2 or 3 misses, and 5 or 6 would miss the target, so chance alone will fail about one run in eight.
Commit ba09dfe2 on 10 CPUs, with 8% of steal time, refused a tenth of that country's calls, and had a worst window of 34%.

Two kinds of misses remain without any disturbance. One is the [awake callee with two dead portals](lost-portals.md#what-remains). The other, about one attempt in 2,000, waits 1.5 to 3 s for its push or ends as `callee_busy`. Those that I traced
suggest that the push for a caller of low priority was merged into an earlier, slow one. That merge protects the callee from floods, so I kept it.
