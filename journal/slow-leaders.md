# Slow leaders

## Problem

A group survived a dead leader, but not a slow one. With 40% of a CPU, in stalls of 500 ms, a leader kept its role and 64% of the calls rang in time. With 80% of the CPU time that it needed, 43% did.
The [former rule](bugs/starved-leader-keeps-role.md) needed under 200 requests a second, because the load itself might be the cause.

## Design

No member can know whether it would do better. An idle follower may have the same CPU quota, or fail under the same load. So the leader yields to a follower that looks much better, and each member gets one trial.

| Evidence | Sees | Counts |
| --- | --- | --- |
| The stall meter of the links | A stopped process, a quota's periods, long stalls of a virtual machine | Always |
| The leader's queue | Stalls of a few milliseconds, busy neighbors, and also a plain overload | Only if the follower's CPUs have 1.5 times the idle share, plus 10 points |

The first version had only the stall meter. A run on 48 virtual machines then showed leaders with 55 to 65% of steal and queues of 200 to 600 ms. Their CPUs were 9 to 20% idle, and those of the good followers 50 to 70%.
A leader that fills one of four idle CPUs stays, and so does one whose followers share its CPU, unless it stalls.

A former leader advertises twice its highest recent delay. That memory ends after 2 minutes, or once another leader has been much faster for 9 s. A shortened `sleeping-overload.toml`, up to ten times the capacity of one CPU, had two handovers in two groups.

Nothing places leaders by site. They start at the first one, and no rule moves them back, so nothing opposes a handover. Among equal successors the longest log wins, which is the nearer member's.

| Not built | Reason |
| --- | --- |
| The CPU time that the leader got | A guest's CPU clock can include stolen time, and a follower's shows only its smaller work. |
| The queue alone | Admission holds every saturated leader at the same delay, so the last trial would win, even on the worst host. |
| A shorter election timeout for a leader that stalls | It loses the requests in progress, and the same member can win again. |

## Measured

The model is `wideAreaLoad` in the scenarios, in virtual time: three groups, 80 calls a second, 90% of the phones asleep, and the delays and losses of the crisis. A slow router loses half of its time, in stalls of 20 to 500 ms.
*Every level* is one leader of three, one spine, one of six relays and a tenth of the portals. The cells are ring success from 5 s after the onset, with 2,400 calls for each seed.

| | One slow leader, a site down | Every level, a site down | Every level, all sites |
| --- | --- | --- | --- |
| Before (92aabe5f), seeds 1 to 3 | 96.67% | 96.31% | 99.49% |
| The handover, and followers that pass frames on | 99.40% | 99.51% | 100% (two seeds) |
| A leader serves through the stalls of its only follower | 99.63% | 99.57% | |
| [A longer pipeline](bugs/slow-disks-refuse-calls.md), with 128 entries in place of 4 | 99.90% | 99.76% | |
| All changes, and others' changes of the wake | 99.93% | 99.93% | 100% |
| Before, seeds 4 to 6, which guided no change | | 96.50% | 99.89% |
| After, seeds 4 to 9 | | **99.74%** | 99.98% |

A single slow portal, relay, spine or follower made none of 2,400 calls late while all sites ran.

The transition has its own test: every leader stalls for 3 s, three times. The cells are late calls.

| | A site down, of 9,600 | All sites, of 14,400 |
| --- | --- | --- |
| Raft's own handover | 421 | |
| The leader's own stall does not cancel it | 352 | |
| The order to campaign follows the last entry at once | 212 | |
| Copies also go to a suspected member that stalls | 237, which is noise | 96 |
| The leader shares every wake while it stalls (dropped) | 252 | |
| A pre-candidate obeys the order, and a voter follows a candidate that has deposed the leader | | 28 |

With all sites, the code from before made 23 of 7,200 calls late, against 16 on the same seeds. **With a site down, a handover gains nothing in so short an episode:** 176 against 209 of 7,200.
The vote, the new leader's first entry and each later commit all wait for the slow member.

The runs on real processes shared their host with tests of idle priority. The cells are ring success from 3 s after the trigger. That measure counts a push that its repetition has overtaken as late, so no control reaches 100%.

| Case | With the trigger | Control |
| --- | --- | --- |
| The stalling leader | 99.05; 99.16% | 99.00; 98.95% |
| The starved leader | 99.43; 99.37; 99.53% | 94.26; 99.45; 99.50% |

I discarded one more pair of the starved leader, with 97.7 and 35.1%. My own tests took its CPUs, and it also failed outside its trigger. The control of 94.26% had one dip, whose cause I did not trace.

Those tests made all CPUs look full, which has two effects. **The rule for the queue is unverified with real idle shares.** With six busy neighbors on the leader's CPU it saw no better host, and 74 and 87% of the calls rang, against 82% before.
One run of the first version had 99.5% without a handover. A build with fixed idle shares of its followers handed over once, and had 99.4%.
Every router also batched for 24 ms, which left little of the 2 s. So the case of every level with a site down had only 92.5%, against 84.0% before and 99.0% without stalls.

## What remains

I traced 8 misses of the last row.

| Cause | Misses |
| --- | --- |
| Neither portal of a wake answered within 250 ms, mostly because one stalled and the other's packet was lost. The phone's second request then conflicted with its first, which cost about 900 ms. | 4 |
| A commit waited up to 480 ms for the only follower. P1 needs two disks, so no rule of the group avoids that. | 3 |
| A link repaired the loss of a lone packet after 300 ms. | 1 |

In the first 5 s, 1.4% of the calls were late with a site down, and 0.04% without. The old leader does not pass its unanswered claims and wakes on, so their phones repeat them.
A cut of a country can also cause a needless handover in its regional groups, probably because the followers notice the loss of the global spines later.
