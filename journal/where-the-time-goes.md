# Where the time goes

## The question

At full size, how far are a call, a login and a recovery from the least time that the links allow, and what takes the rest? One machine cannot answer that:
the load needs about 500 cores, and the uplink's overhead depends on the number of links. [The first run at full size](country-at-full-size.md) collapsed, and
recorded too little to say why. The next one samples every machine each second, and has more spines and lighthouse groups.

## The table

`country-crisis-full.toml` ran once at full size, with the code of ae87f080. It had 1,145 routers on 683 vCPUs, and 247 virtual machines with 1,083 vCPUs in all.
**The run is not valid as a gate:** other tenants took a fifth of the CPU time that the machines asked for, and 20 of the 40 shards fell behind. It placed 3,096,410 attempts.

| Phase, in seconds from its start | Limit | Half | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Setup: 4,000,000 first logins | 53 | 85 | 118 | 187 | Waiting. The generator pauses for its oldest login, which a starved leader or a region's uplink had refused. |
| Surge: 598,000 attempts in 30 s | 30.8 | 13 | 26 | 44 | Slow machines. 99% of those that rang had rung after 30.5 s. |
| Storm: 1,200,000 logins in 120 s | 120.5 | 62 | 113 | 159 | A full uplink that collapsed. Of those left after 125 s whose home is known, 99% had the global one. |
| Loss of the site: 22 elections | 0.11 | 0.2 | 0.25 | 0.35 | Nothing stands out. The killed processes closed their connections, so no timeout ran. |
| The same: the ringbacks of calls placed within 0.5 s of it | 1.4 | 1.7 | 2.7 | 5.5 | A fault. What the dead routers held must be sent again. |
| **Request, in ms** | **Limit** | **Median; slowest 1% in the surge** | **The same in the storm** | **Median over limit** | **What the slowest waited for** |
| Call within the regional home, less the push's delay | 520 | 692; 1,406 | 732; 5,248 | 1.3 | Simulators and push services that had fallen behind |
| - from the tap to the push service | 100 | 149; 438 | 161; 4,549 | 1.5 | |
| - from the callee's wake to its ring | 220 | 283; 726 | 296; 621 | 1.3 | |
| - from the ring to the ringback | 200 | 252; 531 | 260; 549 | 1.3 | |
| Call outside the country | 820 | 1,130; 4,273 | 1,279; 5,079 | 1.4 | The same, and starved spines and leaders |
| - from the tap to the push service | 160 | 241; 2,966 | 279; 3,754 | 1.5 | |
| - from the callee's wake to its ring | 340 | 456; 976 | 552; 1,455 | 1.3 | |
| - from the ring to the ringback | 320 | 407; 725 | 439; 965 | 1.3 | |
| Call over the country's uplink | about 820 | 1,164; 2,354 | 1,530; 10,624 | 1.4 | The uplink's queue and losses |
| The push service's delay, which the workload sets | | 1,500; 5,700 | 1,550; 5,800 | | |
| Login at the regional home, before and after the faults | 360 | 435; 4,984 | 1,321; 6,486 | 1.2, then 3.7 | Timeouts at the 20 dead portals |
| Login at the global home, likewise | 480 | 642; 4,918 | 3,167; 46,657 | 1.3, then 6.6 | The same, and refusals at the uplink |
| **Router, in % of one core, until 90% of the storm's logins** | **Computing** | **Sending and receiving** | **Disk** | **Steal; run queue** | **The rest: waiting for packets and timers** |
| Portal in the country | 15 | 5 | 0 | 6; 9 | 65 |
| Relay in the country | 38 | 11 | 0 | 22; 14 | 16 |
| Regional spine | 27 | 7 | 0 | 11; 9 | 45 |
| Regional leader | 41 | 9 | 2 | 7; 26 | 16 |
| Regional follower | 18 | 4 | 1 | 8; 9 | 62 |
| Other portal | 2 | 1 | 0 | 0; 16 | 81 |
| Other relay | 6 | 2 | 0 | 3; 17 | 72 |
| Global spine | 24 | 5 | 0 | 11; 16 | 44 |
| Global leader | 39 | 7 | 1 | 9; 31 | 13 |
| Global follower | 20 | 4 | 1 | 7; 16 | 53 |
| Push gateway, on three cores | 41 | 7 | 0 | 8; 75 | |

## How it was counted

- **A request's limit** is the mean delay of its links, with no time in any router. One way, a phone is 70 ms from its portal. A regional leader is 30 ms further, and a global one 90 ms.
  A commit takes 20 ms. The tap crosses once, the wake twice and commits, and the ringback crosses twice. A login also has a handshake of 140 ms. Without the nearest site, a call's limit is 936 ms.
- **A phase's limit** is its schedule plus one request, because the arrivals do not wait for the network. The setup has no schedule, so its limit is the best rate that it held for 5 s, 76,000 logins a second.
  An election needs the news of the crash and one round trip of 96 ms. The routers used 91 of their 683 vCPUs, so the hardware's tightest limit is the uplink.
- **The times** come from the merged history. Calls are a weighted sample of about a sixth, and count only if they were eligible and rang. The ratio is that of the surge.
- **The shares** come from each process's `schedstat` and each machine's `/proc/stat`, read every second. A profile of 20 s, with kernel stacks, on one to three machines of each level divides the running time.
  The run queue is summed over a process's threads, so it overstates the event loop's wait, and the rest understates it. Each lighthouse also kept its disk busy for 3% of the time.

## What it shows

**Typical requests are within 1.5 times their limit, and no router was busy.** The excess is about 10 ms for each process on the path. That includes the [batching period](../docs/links.md#batching), which averaged
6 ms at portals and 1 ms elsewhere, the real network's 1 ms or more, and two link emulators. The time goes into the tail, which has three causes.

1. **The uplink collapses once it is full.** The surge uploaded 134 of its 150 Mbit/s, and the storm passed that limit at about 95 s. The regional lighthouses' retransmissions rose from 350 to 19,000 a second between 101 and 106 s. When the site returned at 130 s, they reached 180,000, and
   detours added 120 Mbit/s, so that 440 were offered. Each of the 448 links between leaders recovers its losses alone, and is too thin to notice the queue. For 10 s, 2% of the calls over the uplink rang in time.
   Regional leaders also handed over ten times, and 5% of the calls within the home were refused.
2. **Starved machines.** In 7% of all seconds a machine lost over half of its CPU time. Those seconds had 71 to 100% of the refusals by lighthouses and spines before the collapse. Two shards stalled for 14 and 20 s.
   The run's one violation, a `lost-call`, fell into that time. Its push is recorded 7 s after its caller's refusal, which fits a stalled simulator, and the checker allows 5 s.
3. **Dead portals stay in the directory.** From their crash to the end of the run, the median login at the regional home takes three times as long.

Ring success was 96.7% in the surge and 82.6% in the storm, and the slowest login took 93 s. All 20,000 identities of the roll call rang, and the audit of 8 routers had no finding.

## The next question

The collapse came from [the probes of idle links](bugs/probes-fill-uplink.md). With that fixed, and with fewer bytes on the uplink, does the storm fit? A ninth of the load tests that first, because it costs a tenth as much.
