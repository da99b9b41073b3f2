# Measurements of protocol versions 2 and 3

These figures were published with 42c8ca2a. Their ring success counts only the ringback, and starts 2 s after a sleeping caller
has opened its application. [docs/performance.md](../docs/performance.md) has the current ones.

Ring success is the share of [eligible attempts](../docs/promises.md#ring-success) that ring within 2 s, plus the push service's own delay for a
sleeping callee. A window is 10 s. Unless stated otherwise, the machine is a virtual machine with 32 AMD EPYC vCPUs whose host has
other tenants, and a figure is from one run of e5087d6 without a violation. A run whose simulator warns that it fell behind is not valid.

## Wide-area links

| Link | Round trip | Loss each way |
| --- | --- | --- |
| phone to portal | 100 to 180 ms | 1% |
| portal to relay | 20 ms | none |
| uplink: a region's relays to the three core sites, at 50 Mbit/s | 160, 176, 240 ms | 0.3% |
| between those sites | 20, 90, 96 ms | 0.05% |

The runs of the next two sections had these links, from a separate packet-level emulator. The workloads named `*-wan.toml` give the
simulator's own emulator the same conditions.

## Sleeping phones

`mist sim workloads/handsets.toml --topology medium` has 150,000 phones, of which 90% sleep, with browsers' descriptions. The phase `peak`
has 1,200 calls/s. In `storm`, 25,000 phones also reboot and a router at every level crashes.

| Three runs each | 6d19fdd (one, with a clean audit) and e5087d6 | The wake of b33afc4 (6e23591) |
| --- | --- | --- |
| Ring success | 99.981 to 99.988% | 84.5 to 86.8% in `peak` |
| Worst window | 99.924 to 99.955% | 69% |
| Slowest login | 12.4 s | 14 to 100 s |
| Attempts to killed phones that neither rang nor were shown as missed | 0, 1 and 0 of 1,465 | 82 to 85% |
| Router CPU per attempt in `peak` | 4.9 to 5.2 ms | 7.3 to 8.4 ms |
| Uplink bytes per attempt in `peak` | 6,680 to 6,740 | 16,960 |

The second run misses the goal of 99.9% for killed phones. The goals of 6,400 bytes and half the CPU time are missed too. In `slow-push.toml`, with 6 KiB descriptions and pushes that take 0.3 s to over 25 s, the median ringback
comes 1.18 s after the push's delay.

| Three alternating runs each, without a violation | 569f4cb | 716db98 |
| --- | --- | --- |
| Worst window of the largest region in `storm` | 99.956 and 99.890% | 99.825, 99.808 and 99.944% |
| Median ring delay in `peak`, with the push's delay | 1,836 and 1,832 ms | 1,844, 1,844 and 1,847 ms |
| Router CPU per attempt in `peak` | 5.1 and 5.6 ms | 5.2, 5.9 and 5.6 ms |

The third run of 569f4cb was not valid.

## Links that change

These workloads have 8,000 awake phones, 300 calls/s and 1,500-byte descriptions, on `workloads/three-sites.topology.toml`.

| Three runs each | Conditions | Ring success | Worst window | Slowest login |
| --- | --- | --- | --- | --- |
| `unsteady` | A longer route, downloads, reordering, 5% loss, a policer and outages | 99.977 to 99.989% | 99.85 to 99.90% (b33afc4: 55.5%) | |
| `site-cut` | One region's path to one site loses 20%, and then everything | 99.995 to 100% | 99.95 to 100% | 8.7 s |
| `site-cut` | The same with an MTU of 1,280 | 99.995 to 100% | 99.95 to 100% | 8.8 s |

`field.toml` has 300,000 awake phones and 2,400 calls/s, and ran four times at 50 Mbit/s (d2d0d77, but for one run). The worst window has 99.974%, and the slowest
login takes 13 s. At 20 Mbit/s (1a464ae, three runs) at least 99.995% of calls ring in `peak`. In the storm only the largest region suffers: 56 to 63% of its calls ring in time, as few as 10% in its
worst window, and the slowest login takes 30 to 40 s. Alternating runs of 569f4cb had 60 to 66%, 8%, and 28 to 31 s.

## Design load

`workloads/design-load-handsets.toml` on `full` has 1,219 routers, 3,000,000 phones of which 90% sleep, browsers' descriptions, 12,000 calls/s and
2,500 roams/s. In its storm 200,000 phones reboot within 30 s, and a push gateway and a router at every level crash for 30 s.

| At f62c667 | |
| --- | --- |
| Eligible attempts, and misses | 964,862 and 4 |
| Worst window | 99.995%, and 99.996% in the largest region |
| Post-dial delay less the push delay | p50 1,099 ms, p99 1,372 ms |
| Slowest login | 11 s; 37 s in the setup, where all phones log in within 154 s |
| Cores in use | portals 32, relays 12, spines 9, lighthouses 25, push gateways 5.1 |
| The largest region's upload | 80 Mbit/s, and 105 in the storm |

The routers ran on 155 virtual machines (703 vCPUs, whose speeds differ by up to a factor of 2), each with one level. The phones ran as
[40 shards](../docs/simulator.md#separate-machines) on 240 more vCPUs, and six machines ran push gateways and simulated push services. The links were those
above, but with 60 to 100 ms and 0.5% loss to the portals, and no limit on bandwidth. An audit of 12 routers had no finding.
[The journal](design-load.md) lists three earlier runs, of which one had 98.7%.

## Faults

`mist sim workloads/NAME.toml`, on loopback.

| Workload | Conditions | Result |
| --- | --- | --- |
| `faults` | A router at every level is killed, paused, partitioned and wiped, at 400 calls/s | 100% |
| `slow-member` | One member of each level in turn runs for 2 to 50% of the time | 100% |
| `spine-group-down` | One spine is lost, and then its partner | 99.94%; 93% in the next minute; then 100% |
| `hotline` | 2,000 calls/s go to one identity for 30 s | 236 calls connect |
| `lost-lighthouse` | One lighthouse is lost, and the others restart | 100%; slowest login 11.1 s |
| `elections` | The leader is killed every 6 s | 100%; slowest login 12.5 s |
| `short-nat` | The NAT forgets a mapping after 12 s | 100% |
| `slow-disk` | An fsync takes 600 ms, and 1,500 phones reboot | Slowest login 10.7 s in three runs |
| `reshard` (6d19fdd, `medium`) | 300,000 phones go from 4 lighthouse groups to 8 and back, with crashes | 99.97% in the worst window |

On `full` with 30,000 phones (6d19fdd), an update that replaces a seized spine reaches all 1,118 running routers in 15 s, and every call rings. The window in which a tenth
of the portals crash has 99.70% there, and 99.3 to 99.5% with 30 portals.

With 16,000 WebSocket phones on one pair of portals, all 12,000 attempts at 200 calls/s rang within 2 s, in each of three runs
(`go test ./test/reconnection -v -run Renewed -phones 16000 -calls 200 -duration 60s -limit 2s`). After both portals restart, 8,000 such phones
have rung within 52 s on six CPUs (`-run Return -phones 8000`).

## Overload

These are connected calls per second, with all 30 routers of `small` on one CPU (`--router-cpus 0`). `capacity.toml` has long lossy access links and 1,500-byte descriptions.

| Workload | Offered | Connected | p99 |
| --- | --- | --- | --- |
| `overload` | 4,000; 8,000; 16,000 | 2,790; 2,120; 3,340 | 510 to 630 ms |
| `capacity` | 2,000; 3,000; 5,000 | 1,310; 1,040; 920 | 1.3 to 1.7 s |
| `capacity` at b33afc4 | the same | 910; 1,120; 1,070 | 1.4 to 4.9 s |

The goals of twice b33afc4's capacity, 90% of the peak and 500 ms are missed.

With the 118 routers of `crisis.toml` on two CPUs, three runs refused 27, 33 (both f62c667) and 20% of the calls, and the slowest login took 35, 20 and 14 s.

## CPU per call

```sh
mist sim workloads/cost.toml --router-cpus 0-3
bench/kamailio/run                                 # needs Debian's kamailio and sip-tester
```

Both offer 12,000 complete calls per second among 210,000 registered phones, with the servers on four CPUs. Kamailio 5.6.3 is one
plaintext, unreplicated proxy with digest authentication. `mist` is 30 processes, and its figures include keepalives and refusals.

| µs per connected call | Connected/s | Total | portal | relay | spine | lighthouse |
| --- | --- | --- | --- | --- | --- | --- |
| e5087d6, median of three runs | 11,737 | 314 (306 to 327) | 123 | 31 | 48 | 113 |
| b33afc4, alternating with those | 9,377 | 399 (349 to 447) | 151 | 37 | 61 | 150 |
| d2d0d77, one run on a second machine, like all below | 11,850 | 305 | 124 | 32 | 45 | 102 |
| d2d0d77 with `GODEBUG=cpu.aes=off` | 11,820 | 300 | 114 | 32 | 50 | 102 |
| b33afc4 | 10,580 | 353 | 142 | 32 | 54 | 124 |
| b191f84 | 11,891 | 264 | 116 | 33 | 40 | 74 |
| a03d2e1 | 11,509 | 346 | 138 | 56 | 49 | 101 |
| Kamailio | 12,000 | 173 | | | | |

The fixes since 569f4cb, in three alternating runs of that workload on a third machine:

| | µs per call, as `mist sim` prints it | Post-dial p50, ms | p99, ms | Ring success in the largest region, % |
| --- | --- | --- | --- | --- |
| 569f4cb | 300; 301; 311 | 205; 102; 190 | 965; 592; 350 | 80; 93; 99.97 |
| 020eaccb | 305; 311; 304 | 158; 160; 115 | 538; 740; 231 | 85; 88; 100 |

These calls end at once, so they include no heartbeats. The routers are at their capacity, so the delays and ring success vary widely. In the first run of 569f4cb the simulator fell behind.

Their cost for sleeping phones, also in three alternating runs, on 32 CPUs. The topology is `medium`, with wide-area uplinks of 50 Mbit/s. Of 60,000 phones 95% sleep,
with `kill = 0.4`, `push_delay = "500ms"` and `push_jitter = "3s"`, at 500 calls per second for 90 s.

| | Violations | Lost calls to killed phones | Ring success, % | Post-dial less push, p50, ms | p99, ms | µs per call |
| --- | --- | --- | --- | --- | --- | --- |
| 569f4cb | 33; 25; 30 | 15; 18; 15 | 99.986; 99.986; 99.996 | 1,218; 1,219; 1,222 | 1,559; 1,551; 1,557 | 9,023; 8,761; 10,075 |
| ada4f09 | 0; 0; 0 | 0; 0; 0 | 99.003; 99.056; 98.927 | 1,223; 1,222; 1,227 | 2,010; 2,002; 2,014 | 9,435; 9,106; 10,347 |

About 1% of these calls now miss the 2 s target. A late wake asks the caller before it rings, which adds a round trip.

**The goals of 0.75 times b33afc4 and of Kamailio's cost are missed.** Single runs differ by more than the lack of AES instructions costs: by a benchmark of handles, that is
about 30 µs per call. A roam takes 0.8 times b33afc4's CPU time, and an idle phone 0.65 times. [The journal](call-cost.md) has the profile.

## A phone's traffic

These are both directions with IPv4 and UDP headers, from `go test ./internal/lab/scenario -run 'BytesOnTheAir|BrowserOffer' -v`.

| | Packets | Bytes |
| --- | --- | --- |
| An idle hour, awake with two attachments | 670 | 48,886 |
| The same, behind a NAT with a 120 s timeout | 488 | 35,605 |
| A call with short descriptions, at the caller | 12 | 2,468 |
| The invite with Chromium's offer of 5,879 bytes, with video and two relay candidates | 1 | 989 |
| A roam | 15 | 2,304 |

## Sizing

A router forwards on one thread, so a level grows by adding routers, not cores. Plan for half of a router's rate at saturation, with one member of
each group down. The figures for sleeping phones include idle phones, roams, a storm and the wake-ups of lightly loaded routers.

| Level | Awake phones, at saturation | Sleeping phones, at the design load | Memory in `cost.toml` |
| --- | --- | --- | --- |
| portal | 8,000 calls/s | 2.7 cores for 1,000 calls/s | 39 MiB with 35,000 attachments; an awake phone has two |
| relay | 33,000 calls/s | 1.0 | 27 MiB |
| spine | 21,000 calls/s | 0.7 | 30 MiB |
| lighthouse | 9,000 calls/s | 2.1 | 99 MiB with 105,000 bindings |

A binding with a push subscription also holds its sealed token. A push gateway needs one CPU for 1,300 pushes/s, and an attempt causes 0.64 pushes.

- Storms size the network more often than calls do.
- A lightly loaded router wakes for each frame, so its CPU use rises steeply and then flattens. Do not extrapolate from a quiet network.
- An attempt between awake phones with short descriptions puts about 3.1 KB on the uplinks, summed over both regions and both directions. At
  the design load it puts 7.1 KB there, and 8.4 KB in the storm.
