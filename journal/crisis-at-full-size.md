# The ninth keeps its 99%, and the full size does not

This answers the third and fourth question of [the crisis with slow machines](crisis-with-slow-machines.md#the-questions). Each size ran once. Together they took about 445 core-hours.

## The ninth, with a tenth of its routers starved

d295d125 had the first valid run: no simulator warned, and most roles had 2 to 13% of steal. That steal is lower than in all but one earlier run, so the gain is not only that of [the fix](bugs/logins-misjudge-an-uplinks-queue.md).

- The uplink did not overflow at the storm's peak. The country's worst window before the cut was 99.15%, and is the one that the cut ends. The others had 99.84% in the storm, and the home 99.897% during the cut.
- Calls across the border were back at 99% only after 33 s. The windows look like those of run 8, so that was [a real regression](overflow-after-a-repair.md), and not the steal. `country-cut-share.toml` does not show it.
- The slowest login took 107 s, and waited through the cut. There was no violation, and all 20,000 attempts of the roll call rang.

## The full size

38bf8e2f ran with 1,152 routers on 285 machines of 1,261 vCPUs. **The run is not valid, and misses every gate.** Each role had 11 to 18% of steal in the storm, but the simulators' machines had between 3 and 66%.
Those with 64 and 66% started only 31 and 10% of their attempts, and those with 52 and 43% fell behind by 6%. Their phones answered minutes late. The run never finished its calls, so I stopped it before its roll call.

| Phase | The country: ring success; worst window | The others | Slowest login |
| --- | --- | --- | --- |
| Surge | 92.4; 91.0% | 87.1; 86.0% | 27 s |
| Storm | 85.5; 80.6% | 80.0; 71.3% | 580 s |
| Cut | 87.7; 72.5% within the home | 86.1; 85.1% | 463 s |
| Repair | 79.5; 53.6% | 85.7; 84.7% | 382 s |

| Process in the storm, in % of one core | Computing | System calls | In the run queue | The busiest one |
| --- | --- | --- | --- | --- |
| Portal in the country | 18 | 10 | 10 | 41 |
| Relay in the country | 35 | 23 | 14 | 65 |
| Regional spine | 29 | 12 | 10 | 43 |
| Regional lighthouse | 26 | 11 | 24 | 66 |
| Regional push gateway | 35 | 15 | 50 | 58 |
| Global lighthouse | 26 | 13 | 33 | 66 |
| Simulator | 185 | 69 | 137 | 318 |

Half of the 4,000,000 first logins had finished after 57 s, 90% after 106 s, and the last after 216 s. In the storm the median ringback at a sleeping callee took 1,341 ms less the push's delay, against 1,108 ms in the ninth, and the slowest 1% over 32 s.

The four simulators do not explain all misses. In a sample of 80,000 misses, 36% had no phone of the four simulators that occur most often in it. Those were not traced.

## Its violations

There were 5,120 in 5.5 million attempts: 711 `lost-call`, 3 `ringback-without-ring`, 23 `missing-end` and 4,383 `lost-hangup`. None was a second ring or a ring at a displaced device. All but three have a phone of the four simulators that fell behind.

- Two attempts in the storm ended as `busy/overload` after 1.4 and 1.8 s, had a push about 0.5 s later, and were never reported. Those pushes [fit the queries of an earlier call](bugs/query-push-is-judged-lost-call.md), which the checker did not expect.
- One callee got an answer's confirmation and the hang-up together, 73 s after that hang-up. The call began about 5 s before the cut. That phone had probably [fallen back to another region](bugs/fallback-region-outlasts-a-cut.md).

Both explanations are only inferred from the times in the history. The events of the two attempts' peers were not kept, and a history does not name a phone's portals. A real lost call or another cause of the late hang-up is not excluded.

## What a next run needs

The simulators are the weak point, because one slow machine spoils every call of its phones. Measure each machine's steal during the setup, and replace the worst before the load starts, or use more and smaller shards.
The wait for the last calls has no bound while it makes progress, and cost 5 minutes of all machines.

## The next questions

1. Does the ninth recover from its cut within 20 s if links drop retransmissions after an outage? Only that workload has shown the overflow on real processes, and it needs about 200 CPUs.
2. Does the full size finish without a violation on the final code, if the simulators run on the machines with the least steal?

### The ninth, with the dropped retransmissions

c8cb5c0f ran once with a tenth of its routers starved, for 38 core-hours. It is not valid: three simulators started up to 0.5% of a phase's arrivals late, and most roles had 3 to 14% of steal.

- Calls across the border were back at 99% after 17 s, and stayed there when the pacing of logins ended. After the repair, 542 attempts were refused for overload.
- The country's worst window before the cut was 98.82%. The others had 99.76% in the storm, and the home 99.899% during the cut.
- The slowest login took 123 s, and waited through the cut. There was no violation.

### The full size again

c3e6ba7c ran to its end on 285 machines of 1,293 vCPUs, for about 450 core-hours. Before the run, all machines kept half of their CPUs busy for 15 s, and those with the most steal got the global portals, which have the least load.
That measurement showed at most 8%, yet most roles had 5 to 11% in the storm. **The run is not valid, and misses every gate but that of the routers' CPU time.** Simulators or link emulators warned on 30 machines, and one simulator started 21% of a phase's arrivals late.

| Phase | The country: ring success; worst window | The others | Slowest login |
| --- | --- | --- | --- |
| Surge | 99.79; 99.68% | 99.68; 99.55% | 8 s |
| Storm | 87.95; 59.88% | 99.15; 97.64% | 140 s |
| Cut | 99.52; 97.56% within the home | 99.06; 97.16% | 127 s |
| Repair | 90.99; 67.83% | 99.79; 99.61% | 54 s |

- **The uplink stands in the way.** Until 130 s, every window of all calls had at least 97.7%. From 140 s to the cut, the relays refused for `uplink_overload` and the links were saturated, and calls that needed the uplink had 19% in their worst window. Calls within the home kept 99.8%.
  The busiest relay used 71% of a core, and all routers together 113 CPUs. The uplink's emulator lost 20% of its CPU time, which may have added to the delay.
- After the repair, the relays refused some calls for the remaining 50 s, so the recovery never reached 99%. The narrower drop of retransmissions, bca0462b, has run on several machines only here.
- All 20,000 attempts of the roll call rang, and no call was lost or rang twice in 5.7 million attempts.
- One hang-up took 66 s. Its callee had registered again during its ring, 10 s before the cut. It then reacted to no push, and registered 2 s after the repair. That resembles [a phone in another region](bugs/fallback-region-outlasts-a-cut.md), whose fix this run had. It is not traced.
