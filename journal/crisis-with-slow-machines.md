# The crisis with a cut and slow machines

## The questions

One machine runs a twenty-fifth of the crisis, or single routers at their share. These need more:

1. At a ninth of the size, with the cut, which calls miss their 2 s, and why? It needs about 100 cores. The answer chooses what to speed up.
2. Does the ninth keep 99% in its worst window while a tenth of its routers and gateways lose half of their time?
3. Only if so: does `country-crisis-full-then-cut.toml` meet its gates at full size, and where does its time go?
4. After [the next fix of the logins' gate](bugs/logins-misjudge-an-uplinks-queue.md), does the starved ninth's uplink still overflow at the storm's peak, and do the calls return after the cut?

The eight runs below answered the second with no. After the fix of the fourth question it is yes, and [that run and the full size](crisis-at-full-size.md) have their own entry.

## The runs

Each is one run of `country-crisis-ninth-then-cut.toml` by `bench/crisis`, with 217 routers on 48 virtual machines of 197 vCPUs. Together they took 284 core-hours.
**None is valid:** in each, some simulators or link emulators fell behind. The hosts' other tenants differed from run to run, so the columns do not isolate a change.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Code | 92aabe5f | 5bb123ca | as 2 | 23368d15 | 4 without the logins' floor, and with their later share | 5 with the bound on their queue, as in 5b7091ab | as 6 | 2d7880e0 |
| A tenth of the routers starved | no | no | yes | yes | yes | yes | yes | no |
| Steal, of the CPU time asked for | 44% | 26% | 23% | 11% | 32% | 32% | 35% | 45% |
| The country's worst window before the cut | 59.2% | 99.50% | 60.2% | 96.3% | 84.2% | 97.5% | 77.8% | 95.3% |
| Its cause | uplink | | uplink | uplink | uplink | crashes, and a host of two portals with 80% steal | uplink, whose emulator had 45% steal | starved hosts, with the site down |
| The others before the cut | 94.53% | 99.91% | 99.80% | 99.79% | 97.32% | 99.79% | 99.20% | 99.26% |
| Within the home during the cut | 97.77% | 99.95% | 99.90% | 99.94% | 99.88% | 99.91% | 99.91% | 99.90% |
| Calls across the border back at 99% | over 45 s | 20 s | 11 s | 13 s | 15 s | 9 s | 9 s | over 45 s |
| Slowest login of the storm, without wakes | 21 s | | 15 s | 15 s | 144 s | 26 s | 205 s | 27 s |
| Violations | [1, false](bugs/query-push-is-judged-lost-call.md) | 0 | 0 | 0 | 0 | 0 | 0 | 0 |

The logins of 144 and 205 s were still waiting for the uplink when the cut began, and its 70 s are included. Run 7 repeats run 6, because that one's worst window had a host that was far slower than the test asks.

## Where the time goes

This is run 6, with run 1 in parentheses. The limits are counted as in [the earlier table](where-the-time-goes.md#how-it-was-counted).

| Phase, in seconds from its start | Limit | Half | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Setup: 444,444 first logins | | 31 | 52 | 69 | Waiting. The relays refuse what the uplinks cannot carry. |
| Surge: attempts that rang | 30.8 | 16 (16) | 28 (28) | 48 (50) | 99% had rung after 33 s. The last were not traced. |
| Storm: 135,000 logins | 120.5 | 61 (61) | 110 (110) | 134 (134) | They include swaps of devices until 130 s. |
| **Request in the storm, in ms** | **Limit** | **Median** | **Slowest 1%** | **Median over limit** | |
| Call within the home, less the push's delay | 520 | 663 (684) | 1,989 (2,048) | 1.3 | Most of that tail is from the tap to the push, and fits the wait of 1 s for a callee that was killed. |
| Call outside the country | 820 | 1,201 (1,321) | 2,678 (3,136) | 1.5 | The same, and commits without the nearest site. |
| Call over the uplink | about 820 | 1,249 (1,410) | 2,662 (4,785) | 1.5 | The same, and the uplink's queue. |
| Login | 360 to 480 | 731 (725) | 8,732 (9,172) | 1.5 to 2 | Dead portals, and the uplink's gates. |
| **Process in the storm, in % of one core** | **Computing** | **System calls** | **In the run queue** | **The busiest one** | **Steal of its machine** |
| Portal in the country | 14 (12) | 6 (11) | 6 (6) | 29 (27) | 21 (21) |
| Relay in the country | 10 (11) | 7 (7) | 2 (3) | 18 (20) | 6 (7) |
| Regional spine | 9 (10) | 4 (5) | 4 (2) | 20 (17) | 10 (7) |
| Regional lighthouse | 10 (13) | 5 (7) | 3 (7) | 26 (35) | 6 (14) |
| Regional push gateway | 17 (37) | 10 (15) | 13 (32) | 29 (57) | 19 (13) |
| Global spine | 13 (14) | 7 (8) | 4 (5) | 24 (26) | 10 (13) |
| Global lighthouse | 10 (10) | 6 (7) | 12 (28) | 25 (28) | 15 (40) |

The remainder is waiting for packets or timers. The disks were not measured. All routers together used 12.4 cores.

## What stands in the way

- **The uplink has no slack at the storm's peak.** Stalls add retransmissions, so [logins must yield](bugs/logins-kept-their-share-of-an-overflow.md). That held in run 6, where the windows from 130 to 160 s had at least 99.6% of all calls.
  In run 7 the uplink's own delay varied. The relays' refusals of logins fell from 25,600 to 3,900 in 10 s while calls were late, which fits a queue that counted as another flow's, and it overflowed at 150 s.
  Calls of a steady load are never refused for such a queue, so nothing ends that. What is left to try is fewer bytes for each call, and refusing calls once a queue also loses packets.
- **With a site down, a group has two members, and each commit waits for the slower one.** A sleeping caller needs about 1.5 s to reach an awake callee then, so one stall is too much. That is most of the others' 0.2% in runs 3, 4 and 6.
- **The machines are too noisy for a target of 99.9%.** In runs 1 and 5 one simulator stalled for 7 to 8 s, and its calls count as misses.
- **Run 8 did not recover from the cut.** The relays refused 1 to 8% of the crossing calls in each of the last four windows. It is the only run with [the last fixes](bugs/delays-after-a-repair.md), which send hang-ups at the repair and
  [end the pacing of logins](bugs/jitter-starved-logins-after-a-cut.md) after 32 s, but it also had the most steal.
  Three alternating runs of `country-cut-share.toml` pointed to the steal, [wrongly](crisis-at-full-size.md). 4ced6a18 recovered in 1, 1 and 1 s, and 06b163c6 in 38, 1 and 1 s. In that first run its CPUs waited 2,702 s for the host's, and under 22 s in all the others.
  Within the home they had 99.92, 99.93 and 99.96%, against 1.61, 99.96 and 99.94%. So a machine that withholds 29% of the CPU time from all routers and phones together still fails almost every call.
