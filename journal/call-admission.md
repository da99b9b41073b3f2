# Admitting a call once

## Problem

With sleeping phones, overload broke P5 and sustained itself. `sleeping-overload.toml` at 86a6157b connected 132, 67, 54 and 71 calls a second at 1, 2, 5
and 10 times the capacity. The checker reported 4 lost hang-ups, 13 ringbacks without a ring, and a roll call in which 2% of the attempts rang.

The suspected cause was right. I traced five of the hang-ups that took 43 to 88 s, and each waited for the roam of one party, which took 49 to 90 s. A roam, a
pushed callee and a caller all sent the same *urgent* handshake. A refused caller repeated it every second for ever, so the portals admitted a few percent of each.
A call also needed the admission of two handshakes, a registration, an invite, its refreshes, and the callee's handshakes and registration, each drawn by itself.

Unless a table says otherwise, each figure is one run on a machine with a load average of 30 to 120, so small differences mean nothing.

## The order

| Question | Options | Choice and reason |
| --- | --- | --- |
| How does a router know an admitted call? | State in the attachment; a ticket in the push; the phone's word | The phone's word. State would mark an attachment in a dump, and a ticket would be a byte string at both a lighthouse and a portal. |
| Strict priority? | Strict; strict within a share | Within a share. A handshake needs no membership, so strict priority would let any flood stop all calls. In a queue model one lying address gets under 36%, and twenty get 75%. |
| Can a lighthouse verify the priority of an invite? | Answer `resend` if it would start an attempt; charge by length | By length. The first invite after `GetICEServers` is admitted work and starts an attempt. |
| What does a lighthouse learn? | All three values; one bit | Whether the request starts a call. Background against admitted would separate a portal's replacement from a roam. |
| What does a refused caller do? | Go on as a login; return to `suspended`; defer the wake | Defer it. As a login, 27,000 refused phones would take the logins' share. A change of state would surprise applications, whose `Suspend` would wake the phone again. |
| `Resume` | A new parameter for a push; always admitted | Always admitted, because released applications call it for a push. Four refusals demote it. |

| Step | Connected at 1, 2, 5, 10 times | Slowest hang-up | Pushed attempts that rang |
| --- | --- | --- | --- |
| 86a6157b | 132, 67, 54, 71 | 88 s | not measured |
| Priorities and the deferred wake (0c8e2f15) | 144, 122, 103, 112 | 5.7 s | 99.1% or more |
| With the registration in the first packet, and fewer frames | 155, 188, 189, 155 | 4.2 s | 95.4% or more |

The last figure counted attempts that a portal had refused, because the simulator attributes a push to every attempt in progress. The report now leaves out a refused attempt that has no record.

**Recovery within 10 s depends on the capacity more than on admission.** Half of the refused callers dial again after a mean of 3 s. At the end of the last overload about 6,000 redials are
pending, and they decay by about 18% a second. Ten seconds later they and the new calls offered 320 to 610 attempts a second, against a capacity of about 300 on the busy machine.

## A thin uplink

`thin-uplink-storm.toml`. Calls take 190 of the largest region's 312 KB/s upward. A login takes 477 bytes, and 259 more for the suspension 5 s later.

| Variant, each with those above it | Worst window of that region | Slowest login |
| --- | --- | --- |
| 86a6157b | 8% | 36 s |
| Priorities; logins keep 85% | 10% | 34 s |
| Costs in short frames, so that the limiters' lowest rate fits the uplink | 13% | 38 s |
| Logins keep 30%, and a new call borrows tokens; with the faster wake | 40% | 43 s |
| The relay's target does not rise for logins | 47% | 53 s |
| A repeated request is no new call; logins keep 20%; invites may wait 1 s | 53% | 50 s |
| Logins also yield to the network's queue; invites wait 100 ms again | 57% | 58 s |
| The base round trip follows a small excess slowly; refused logins return 2.5 times sooner | 97% | 48 s |

A trace of one gate showed what tuning could not fix. A link has no backlog until its path has overflowed for 1.8 s, and the retransmissions of that time then held the uplink for
4 s more. The round trip shows the queue a second before the first loss. Holding that queue at 20 ms worked for 30 s, and then it overflowed after all: the link took each
period's lowest round trip for its base, and so the queue grew by 20 ms every 3 s.

| Tried and dropped | Result |
| --- | --- |
| The network's queue as a signal for the one limiter, while logins exceed their share | In a unit test, a queue of another flow refused 148 of 200 calls. Logins have their own limiter for that signal. |
| A debt of four buckets | After it no new work passed, so admitted calls exceeded their share and were refused. |
| No lower capacity estimate while the rate is at its floor | 53% against 53%. |
| Logins keep 15% | 49% against 50%. Most refusals of calls were those of repetitions. |
| Refused logins return 5 times sooner | 85% and 53 s. |

The price is that logins get 20% of a full uplink's new work in place of 85%, and that a growing queue of another flow holds them to that share. I did not measure `field.toml` at 20 Mbit/s again.

## A satellite link

`satellite.toml` has satellites on the access links, so I wrote `satellite-uplink.toml`. At first 70% of the region's calls rang within 6 s beside 4 downloads, and 86% beside 16. In virtual time even one
download cost the links a tenth of their frames for 20 s, at a quarter of their fair share. Its slow start overflowed the buffer for longer than 1.8 s, and each link then limited itself below the little that it used.
The overload time is now at least seven round trips. The links then delivered at least 99.69%, and 99.8% of the calls rang in time. A link that overloads a satellite path by itself now does so for about 5 s.

## Reconnection

A phone replaced its isolated portals every 10 s, which cost handshakes and lost its binding. It now probes, and asks its own portals once more before it moves. The portals' CPU use in the cut fell from 2.8 to 1.7 times
the usual. Half of the phones still registered at the repair, because `no spine` had made each party of a call change its spine group. That refusal now counts only while the portal reaches some group.

## Push gateways

A rate controller would act on a delay that is a second old. The leader instead compares the requests that no gateway has read with those that they read in the last second, which is a window and clocks itself.
In a queue model the gateways stay busy at 10 times their capacity, and no push waits over 1.1 s. No run of real processes has overloaded them.

## Awake phones

**`overload.toml` connects about half as many calls as 42c8ca2a.** With 20,000 phones and 2,000 offered, runs side by side connected 895 and 935 against 1,913 and 1,932. The lighthouses take 3.8 s of every
10 s for that, where the release takes 3.0 s for twice the calls. In a profile, commits were 18% of all CPU time: the writer, the runtime's monitor thread, which each fsync wakes, and Raft.

| Tried | Connected at 2,000 and 8,000 offered |
| --- | --- |
| Priorities alone | 895, 836 |
| Spines report the leader's delay, and proposals are four batch periods apart (kept) | 935, 1,127 |
| That, and longer batch periods from 85% utilization | 1,095, 948 |
| That, and a target of 32 ms | 1,035, 1,059 |

The kept pair moved refusals from the lighthouses to the portals (2,369 to 799 in 10 s). I did not measure its parts apart. What remains is the cost of a claim, not its admission.

## The gates

Three runs of each workload. The first two ran side by side on an otherwise idle machine of 32 vCPUs, and the others on the busy one.

| Workload | Figure | Runs |
| --- | --- | --- |
| `sleeping-overload` | Connected calls a second at 2, 5 and 10 times | 263, 254, 156; 239, 259, 202; 259, 254, 196 |
| | Pushed attempts that rang, in the worst phase | 95.2; 98.2; 97.9% |
| | Refusals within 2 s, in the worst phase of overload | 98.4; 99.3; 99.2% |
| | Hang-ups within 5 s, in the worst phase | 99.97; 100; 100% |
| | Seconds until ring success stays at 99% | never; 9; 9 |
| `thin-uplink-storm` | Worst window of the largest region | 100; 99.6; 99.6% |
| | Slowest login | 42; 46; 41 s |
| | `unreachable` in the roll call | 2; 1; 0 |
| `reconnection` | The portals' CPU use in the cut, as a multiple | 1.57; 1.59; 1.48 |
| | Ring success from 10 s after the repair | 100% in each |
| `satellite-uplink` | Rang within 6 s, in the worst phase | 99.4; 98.3; 99.6% |
| | `unreachable` in the roll call | 0; 0; 5, at a load average of 179 |

**The goodput at ten times is 59, 78 and 76% of the best phase's, which misses 80%.** With all rates raised by 40%, one run on the busy machine connected 204, 240 and 167 calls a second, and took 55 s to recover.
The first phase of the three runs rang only 80 to 84% in time, while the other three runs were in their setup. I did not trace that, nor the run that never reached 99%.
The `unreachable` attempts of the thin uplink all ended as `gone`, 8 to 9 s after the tap, while the roll call overloaded the uplink. Every identity rang at a later attempt.

## Where the goodput goes at ten times

I had blamed the refused packets. In a profile of a shortened run, the portals' admission and refusal took at most 3% of the CPU. Fifteen such runs, of a1934f90 and 9c4461cf,
connected 188 to 274 calls a second at ten times, and 200 to 283 at twice the capacity. Ring success is low before the overload only on a slow host, where that load saturates the CPU by itself once the suspensions begin.

A second guess was that throttling starves the cheaper calls of awake phones. In three runs on a busy machine their share of admitted attempts was 0.6 to 1.2 times that of sleeping callers at ten times, so I changed nothing.

The third guess was the deferred wake. A refused caller that cannot tell whether its request has committed finishes the wake as a login, and 1,300 to 4,400 of those ran in the 40 s after an overload. One lost
packet is enough for that doubt. The standby copy in the second initiation also counts as a transmission. I tried a patch that repeats the initiation unchanged, so that a refusal proves that the request has not left, and that does not count the copy.
It passed its deterministic test, but left 2,000 and 2,500 such logins in the runs without steal, against 1,300 and 3,200. So most have another cause, which I did not trace. The patch is ae87f080. [stalls.md](stalls.md#the-gains) found that the admitted rate oscillated.

These runs alternated on one machine of 32 vCPUs, beside other workloads on other CPUs. The host withheld much CPU time during the first pair, and some during the third run without the patch.

| Connected calls a second | Without the patch | With it |
| --- | --- | --- |
| Seconds 50 to 70, at five times | 96; 245; 189 | 231; 266; 243 |
| Seconds 70 to 90, at ten times | 187; 223; 147 | 223; 261; 187 |

The host's speed varies more than that difference. [The figures](../docs/performance.md#overload) for `sleeping-overload.toml`, `thin-uplink-storm.toml`, `satellite-uplink.toml` and `crisis.toml` are from the runs with the patch.
`field-wan.toml` at 20 Mbit/s had logins of 76 and 71 s, with a simulator that fell behind. Its run on the starved host had violations, which my script did not keep.
