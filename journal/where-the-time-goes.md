# Where the time goes

## The question

At full size, how far are a call, a login and a recovery from the least time that the links allow, and what takes the rest? One machine cannot answer that:
the load needs about 500 cores, and the uplink's overhead depends on the number of links. [The first run at full size](country-at-full-size.md) collapsed, and
recorded too little to say why. The later ones sample every machine each second, and have more spines and lighthouse groups.
After each big change the question was the same, and also whether the storm then fits the uplink.

## The table

This is run C below: `country-crisis-full.toml` at full size, with the code of c78c7244. It had 1,152 routers on 699 vCPUs, and 251 virtual machines with 1,123 vCPUs in all.
**The run is not valid as a gate:** other tenants took 27% of the CPU time that the machines asked for, and 21 of the 40 shards fell behind. Commit 5c9304a5 has the same table for run A.

| Phase, in seconds from its start | Limit | Half | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Setup: 4,000,000 first logins | 53 | 105 | 167 | 202 | Waiting. The generator pauses for its oldest login, which a router has refused. |
| Surge: 591,000 attempts in 30 s | 30.8 | 14 | 26 | 52 | Slow machines. 99% of those that rang had rung after 32 s. |
| Storm: 1,200,000 logins in 120 s | 120.5 | 63 | 111 | 421 | One slow machine. 99% were done after 122 s. Of the run's 1,967 logins over 60 s, 1,962 were on one shard, which lost half of its CPU time for five minutes. |
| Loss of the site: 28 elections | 0.11 | 0.25 | 0.39 | 1.2 | Two groups took a second, for an unknown reason. The killed processes closed their connections, so no timeout ran. |
| The same: the ringbacks of calls placed within 0.5 s of it | 1.4 | 2.0 | 3.5 | 11 | A fault. What the dead routers held must be sent again. |
| **Request, in ms** | **Limit** | **Median; slowest 1% in the surge** | **The same in the storm** | **Median over limit** | **What the slowest waited for** |
| Call within the regional home, less the push's delay | 520 | 734; 3,414 | 772; 6,526 | 1.4 | Starved shards, gateways and leaders |
| - from the tap to the push service | 100 | 169; 2,549 | 177; 2,679 | 1.7 | |
| - from the callee's wake to its ring | 220 | 294; 678 | 309; 3,017 | 1.3 | |
| - from the ring to the ringback | 200 | 260; 544 | 270; 672 | 1.3 | |
| Call outside the country | 820 | 1,272; 17,105 | 1,505; 10,153 | 1.6 | The same, and starved spines and relays |
| - from the tap to the push service | 160 | 298; 15,988 | 331; 4,697 | 1.9 | |
| - from the callee's wake to its ring | 340 | 503; 1,462 | 629; 4,816 | 1.5 | |
| - from the ring to the ringback | 320 | 442; 825 | 481; 2,032 | 1.4 | |
| Call over the country's uplink | about 820 | 1,254; 4,459 | 1,766; 10,273 | 1.5 | The same, and the uplink's queue and losses |
| The push service's delay, which the workload sets | | 1,500; 5,700 | 1,550; 5,900 | | |
| Login at the regional home, before and after the faults | 360 | 451; 5,046 | 801; 33,209 | 1.3, then 2.2 | Dead portals, and refusals by starved leaders |
| Login at the global home, likewise | 480 | 687; 5,551 | 1,561; 12,694 | 1.4, then 3.3 | The same, and refusals at the uplink |
| **Router, in % of one core, until 90% of the storm's logins** | **Computing** | **Sending and receiving** | **Disk** | **Steal** | **Waiting; in the run queue** |
| Portal in the country | 17 | 7 | 0 | 8 | 68; 13 |
| Relay in the country | 34 | 16 | 0 | 20 | 29; 15 |
| Regional spine | 34 | 7 | 0 | 10 | 49; 11 |
| Regional leader | 45 | 6 | 3 | 17 | 30; 33 |
| Regional follower | 19 | 2 | 1 | 11 | 66; 12 |
| Other portal | 2 | 1 | 0 | 1 | 96; 27 |
| Other relay | 6 | 3 | 0 | 4 | 87; 23 |
| Global spine | 28 | 6 | 0 | 15 | 50; 20 |
| Global leader | 40 | 8 | 2 | 25 | 25; 42 |
| Global follower | 20 | 4 | 1 | 11 | 64; 19 |
| Push gateway | 52 | 6 | 0 | 28 | 15; 66 |

## How it was counted

- **A request's limit** is the mean delay of its links, with no time in any router. One way, a phone is 70 ms from its portal. A regional leader is 30 ms further, and a global one 90 ms.
  A commit takes 20 ms. The tap crosses once, the wake twice and commits, and the ringback crosses twice. A login also has a handshake of 140 ms. Without the nearest site, a call's limit is 936 ms.
- **A phase's limit** is its schedule plus one request, because the arrivals do not wait for the network. The setup has no schedule, so its limit is the best rate that any run held for 5 s, 76,000 logins a second.
  An election needs the news of the crash and one round trip of 96 ms. The routers used 104 of their 699 vCPUs, so the hardware's tightest limit is the uplink.
- **The times** come from the merged history. Calls are a weighted sample of about a twelfth, and count only if they were eligible and rang. The ratio is that of the surge.
- **The shares** come from each process's `schedstat` and each machine's `/proc/stat`, read every second. A profile of 20 s, with kernel stacks, on one to three machines of each level divides the running time.
  Waiting is the remainder, and is for packets, timers or a CPU. The run queue is summed over a process's threads, so it can exceed that. Each lighthouse also kept its disk busy for 4% of the time.

## The runs

| | A: full size | B: a ninth | C: full size | D: a ninth |
| --- | --- | --- | --- | --- |
| Code | ae87f080 | ba09dfe2 with the fix of the probes | c78c7244 | 2007d53b |
| Steal, of the CPU time asked for | 20% | 17% | 27% | 36% |
| Seconds in which a machine lost over half | 7% | 5% | 13% | 20% |
| Shards that fell behind | 20 of 40 | 2 of 5 | 21 of 40 | 3 of 5 |
| Ring success in the surge; in the storm | 96.7; 82.6% | 99.997; 99.92% | 90.4; 64.0% | 98.8; 96.1% |
| Upload at the site's return, for full size | 443 Mbit/s | 141 | 180 | 148 |
| Regional lighthouses' retransmissions a second, at most | 180,000 | | 15,000 | |
| Violations | 1 | 0 | 2,768 | 0 |
| Core-hours | 263 | 35 | 358 | 25 |

B and C also had a cut after the storm. Every roll call reached all 20,000 identities, and each audit of 8 routers had no finding.

## What they show

**Typical calls are within twice their limit, and no level is busy on average.** The excess is 10 ms or more for each process on the path. That includes the [batching period](../docs/links.md#batching), which averaged
6 ms at portals and 1 ms elsewhere, the real network's 1 ms or more, and two link emulators. In run B the median call took 1.2 to 1.3 times its limit, and the slowest 1% in the storm under twice. The time goes into the tail.

1. **The uplink collapsed in run A.** For 10 s after the site's return, 2% of the calls across it rang in time. The cause was [the probes of idle links](bugs/probes-fill-uplink.md). In run C the return causes no such rise.
2. **Dead portals tripled the median login in run A,** from 435 to 1,321 ms. A phone now replaces a silent portal sooner (710bf087), and run B's median was 687 ms.
3. **The simulator stalled on page faults.** In run A a shard's system time tripled whenever its heap grew under steal, and two shards stalled for 14 and 20 s. That fits the run's one `lost-call`, whose push is recorded 7 s after its caller's refusal.
   Run C set `GOMEMLIMIT=4GiB`, which cut the 99th percentile of that time from 2.2 to 0.8 cores. The limit may also have kept its one starved shard from catching up.

## What stands in the way

- **No run is valid, because the machines share their cores.** A leader needs half of a core, so it saturates when it loses half. That held for 3% of the leaders' seconds in run A, and for 16% in run C. Run A's leaders refused
  nothing below 30% of steal. Run C's refused seven to eleven times as much at the same steal, and some at none. More retries and slower followers may explain that, but **I could not exclude that the later admission rules do worse.**
  A valid run needs dedicated cores.
- **Run C's violations are 2,710 `lost-hangup` and 58 `lost-call`.** The starved shard, a fortieth of the phones, placed half of the 400 and the 58 that I examined, so it was probably a party to nearly all. Each of those hang-ups arrived, within 224 s.
  I did not trace the lost calls. They are attempts that got no report, and a slow phone alone does not explain that.
- **The storm leaves the uplink 6% to spare.** Run B uploaded 15.7 of 16.7 Mbit/s. Delays on the emulator's machine cause retransmissions, so run C offered up to 181 Mbit/s for 10 s. In run D the relays then dropped 61,000 frames and refused almost none.
- **The repair of a cut overflows the uplink.** All waiting logins and hang-ups leave at once. Run B offered 3.5 times the capacity, and run C 3.9 times. In neither were the calls across the border back at 99% within 30 s.
