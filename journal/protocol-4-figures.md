# Measurements of protocol 4

[docs/performance.md](../docs/performance.md) has the current figures and the definitions. This entry names the commit of each run there, and keeps the earlier runs.

## The runs beside release 8bd45e4d

Each workload ran three times with each commit, alternately, on an idle virtual machine with 32 AMD EPYC vCPUs.

| Workloads, which ran side by side | Commit | CPU time that the host withheld |
| --- | --- | --- |
| `sleeping-cost`, `awake-wan`, `overload`, `group-down` | 1f507cc6 | 12.6% in that commit's first run, and under 0.5% in the other runs |
| The slow machines, `sleeping-overload`, uplinks with varying delay | 25b261c5 | 10.7% in that commit's third run, 2.1% in the release's third, and 0.1% in the other runs |
| `tap-to-ring`, `country-crisis` | c3e6ba7c | 20 to 22% in the release's first run, 10 to 13% in that commit's first, and at most 1.4% in the other runs |

Commit 4220bb1b later added about 2 packets to a call between sleeping phones.

In the third run of 25b261c5, the starved gateway caused 0.62% of refusals, and the slow disks 357 in 12,043 attempts. The first run of ee0ac1dd below also missed the gateway's target while the host withheld CPU time.
That is the likely cause, but no trace confirms it. In the same run the simulator started 72 of 55,427 arrivals late at ten times the capacity, and 162 of 25,123 after the varying delay.

`country-cut.toml` started on the CPUs of `tap-to-ring.toml` after 160 s. My time limit ended all six of its runs before their reports, so it has no figure for c3e6ba7c.
A whole run of `country-crisis.toml` took 388; 412; 418 s, against 372; 369; 371 s with the release. I did not examine why.

## Earlier runs

The sections below are the manual's earlier text, unchanged. They are the source of its figures with a dagger. In its table for sizing, the figures without a home are those of 56b354cf.

### Method

Unless stated otherwise, the machine is an idle virtual machine with 32 AMD EPYC vCPUs whose host has other tenants. Three workloads ran at a time, each on its own CPUs
and in its own network namespace. Every violation is listed. A run whose simulator warned that it fell behind is not valid, and has an asterisk or a note. Protocol 4 is commit af9bbab9. Protocol 3 is 7f48cd14, which is release
42c8ca2a with a newer report. Their runs alternated. Each command has the form `mist sim workloads/NAME.toml --topology TOPOLOGY`, and the workload's first lines name its topology.

The simulator emulates these links for every workload on this page that has a `[backbone]` table.

| Link | Round trip | Loss each way |
| --- | --- | --- |
| phone to portal | 100 to 180 ms | 1% |
| portal to relay | 20 ms | none |
| uplink: a region's relays to the three core sites, at 50 Mbit/s | 160, 176, 240 ms | 0.3% |
| between those sites | 20, 90, 96 ms | 0.05% |

### From the tap to the ring

`tap-to-ring.toml` ran on 16 CPUs. It has 100,000 phones, of which 90% sleep and 10% are off, and 600 calls/s.
A tenth of the idle periods end with the application killed. In the second half a router at every level crashes.

| | Target | Protocol 3 | Protocol 4 |
| --- | --- | --- | --- |
| Ring success | 99.8% | 70.9; 77.9; 76.3% | 99.987; 99.984; 99.983% |
| Worst window | 99% | 54.9; 61.7; 55.5% | 99.945; 99.943; 99.945% |
| Ring within 20 s | | 98.8; 98.8; 98.9% | 100; 100; 100% |
| Median ringback at a sleeping callee, less the push's delay | 1,350 ms | 1,919; 1,891; 1,893 ms | 1,003; 990; 991 ms |
| The same, with the crashes | 1,350 ms | 1,984; 1,939; 1,956 ms | 1,076; 1,026; 1,040 ms |
| Median ring, less the push's delay, before the crashes | | 1,538; 1,516; 1,517 ms | 623; 615; 616 ms |
| Killed callees that ring within 4 s plus the push's delay | 99% | 67 of 1,975 | 1,791 of 1,792 |
| Attempts to killed callees that are lost | 0 | 10; 12; 6 | 0; 0; 0 |

Protocol 4 is commit f49088ce here. The two protocols ran side by side, and exchanged their CPUs after each round. The host withheld about 7% of the CPU time in the first round.
The further goals of 99.99% and 940 ms are not reached. In runs of af9bbab9, 38 to 45 attempts neither rang nor were reported, and full inboxes counted exactly that many as dropped.

#### Lost pushes

`push-loss.toml` is the same workload with a push service that loses a tenth of its messages. These runs are of 68b264eb, and other tenants took much of the host's CPU time during the first two.

| | Target | Protocol 4 |
| --- | --- | --- |
| Ring within 20 s | 99% | 99.51\*; 99.74\*; 99.73% |
| Ring success | | 87.7\*; 92.8\*; 93.0% |
| Attempts to killed callees that are lost, of about 570 | | 1\*; 0\*; 0 |

In the valid run, nine in ten of the attempts that did not ring within 20 s ended as `callee_busy`.

### Cost of a call between sleeping phones

`sleeping-cost.toml` places 450 calls/s. Commit c78c7244 and release 42c8ca2a ran it once, side by side on a busy machine. Each had five CPUs, and `--router-cpus` named two of them.
The figures are for one attempt in the last phase. Neither run had a violation.

| | Protocol 3 | Protocol 4 | Ratio | Target |
| --- | --- | --- | --- | --- |
| Uplink bytes | 9,238\* | 6,131 | 0.66 | 0.7 |
| Access packets | 88.1\* | 45.8 | **0.52** | 0.5 |
| CPU time of routers and push gateways | 3.35\* ms | 2.79 ms | **0.83** | 0.8 |

Three further runs of each, with 0cd01722 for protocol 4, shared one machine all at once and overloaded it. Five of the six simulators fell behind, and ring success was 91 to 96%, against 1 to 2% with protocol 3. None had a violation.
They repeat the ratios of the bytes and the CPU time. Protocol 3's packets rose with the overload, so their ratio does not count.

| | Protocol 3 | Protocol 4 |
| --- | --- | --- |
| Uplink bytes | 9,351\*; 9,535\*; 9,657\* | 6,292\*; 6,139; 6,316\* |
| Access packets | 110.7\*; 114.5\*; 108.0\* | 47.3\*; 47.0; 47.5\* |
| CPU time | 3.85\*; 3.89\*; 3.93\* ms | 3.23\*; 3.16; 3.23\* ms |

In the first run, lighthouses took 0.99 ms of the CPU time, portals 0.87, push gateways 0.43, spines 0.34 and relays 0.17. [The journal](cost-ledger.md) divides packets and time by cause.

### Awake phones

`awake-wan.toml` ran on 8 CPUs. It has 8,000 awake phones and 150 calls/s, and loses the nearest core site after 20 s. At least 99.98% of the calls rang in time.

| | Protocol 3 | Protocol 4 |
| --- | --- | --- |
| Median ringback, which may be 100 ms later | 761; 766; 762 ms | 802; 799; 802 ms |
| Median ring | 371; 372; 371 ms | 801; 798; 803 ms |
| Median ringback without that site | 791; 797; 793 ms | 922; 922; 925 ms |
| Median ring without that site | 398; 403; 399 ms | 919; 921; 924 ms |
| Uplink bytes per attempt | 4,081; 4,035; 4,039 | 4,201; 4,182; 4,185 |
| Router CPU time per attempt, on lightly loaded routers | 4.8; 5.3; 4.7 ms | 6.1; 6.3; 6.7 ms |

A phone rings only after its claim has committed, so the ring comes with the ringback. Without the nearest site, a commit crosses the longer link between the other two.

### Faults

`faults.toml --audit` kills, pauses, partitions, wipes and restores a router at every level, at 400 calls/s on loopback. On a busy machine, one run of an earlier commit had no violation and no audit finding,
but its simulator fell behind. In single runs there, `unsteady-wan.toml` missed 15 rings in 66,000 attempts, against 10 with protocol 3, and `site-cut-wan.toml` 1 in 30,000, against 2. In one phase of the latter, the
99th percentile of the delay rose from 1.4 to 7.5 s for an unknown reason.

`group-down.toml` stops a lighthouse group for 40 s. Three runs of 3fc39ca2, side by side on 10 CPUs each, had no violation. Attempts that started during the outage got `busy` within
12.4; 14.2; 14.3 s, where the target is 15 s. Those that had started before it got `busy` up to 21.1 s after their tap.

### Slow machines

Each fault lasts for tens of seconds, on a small network with four CPUs. Release 8bd45e4d ran alternately with commit ee0ac1dd, and with 4ced6a18 for the last two rows. The first three rows count from 3 s after the fault's start.
They also count a push that its own repetition overtakes as late, so their controls, with a dead gateway or harmless stalls, have only 98.9 to 99.4%.

| Fault | Figure | Target | 8bd45e4d | Now |
| --- | --- | --- | --- | --- |
| One of two push gateways runs for 10 ms of every 200 ms. | Ring success | the control's, less 0.5 points | 55; 38; 27% | **96.5**; 99.2; 99.1% |
| A leader stalls for 500 ms at a time, and runs for 40% of the time. | Ring success | the same | 37; 69; 68% | 99.4; 99.2; 99.1% |
| A leader runs for 30 ms of every 200 ms. | Ring success | the same | 21; 38; 37% | 99.6; 99.5; 99.4% |
| Each fsync of a group takes 400 ms. | Calls refused | 0 | 46; 44; 50% | 0; 0; 0 |
| An uplink's route becomes longer and lossy. | Ring success in the first 20 s | 80% | 25; 20; 17% | 100; 100; 100% |

The host withheld much CPU time in the first run of the first three rows. With the slow disks, every call rang within 20 s, and the median took 0.95 s less the push's delay.

### A country that is cut off

`country-cut.toml` has 80,000 phones and 500 calls/s. The largest country loses every international path for 95 s, and most of its phones have a [regional home](../docs/regional-homes.md).
Three valid runs of d5f6c75c shared the machine, with the routers' files in memory.

| | Target | Protocol 4 |
| --- | --- | --- |
| Ring success within the home during the cut | 99.9% | 99.990; 100; 99.971% |
| Its worst window | 99% | 99.91; 100; 99.90% |
| Ring success in the other countries | 99.8% | 100; 99.984; 99.992% |
| Time until calls across the border are back at 99% | 20 s | 5; 5; 5 s |
| Median ringback within the home, as a share of a global call's | 0.75 | 0.58 to 0.60 |
| Violations | 0 | 0; 0; 0 |

Two runs of ab2b8d99 on 10 CPUs of a busy host are not valid. One had **97.9%** within the home. The other had 99.97%, no audit finding in 109 routers, and [one violation](../docs/known-issues.md#overload).

`country-cut-share.toml` cuts a ninth of the country in crisis off for 70 s, while half of its phones reboot. Commit 4ced6a18 ran on 20 CPUs, and the simulator started up to 1.5% of a phase's arrivals late.
Within the home, 99.94\*; 99.98\*; 99.95\*% of the calls rang in time. Calls across the border were back at 99% after 1\*; 1\*; 1\* s, where 8bd45e4d took 27\*; 30\*; 31\* s.

### A country in crisis

`country-crisis.toml` has 160,000 phones and 800 calls/s. Nearly all powered phones of the largest country reboot within 2 minutes. Meanwhile it loses three of its ten portals and a relay, and the network loses a core site.
The country's uplink has 8 Mbit/s. The routers and the simulator together need about 13 cores, and refuse calls on fewer.

Two runs of ab2b8d99 shared the machine, with the routers' files in memory. Both are valid, and the host withheld 3% of the CPU time. The first one's audit had no finding in 109 routers.

| | Target | Protocol 4 |
| --- | --- | --- |
| Worst window with a party in that country | 99% (goal: 99.9%) | 99.40; 99.40% |
| Ring success of the other attempts, in the storm | 99.9% | 99.93; 99.94% |
| Slowest login | 60 s | 12; 13 s |
| Ring success in the roll call | | 100; 100% |
| Violations | 0 | 0; 0 |

The worst window follows the crashes, and has 3 late rings among about 500 attempts. In the second run the country's uplink peaked at 5.4 Mbit/s outbound and 5.5 inbound, where the full-size target allows the equivalent of 6.
[The journal](uplink-ledger.md) has the earlier runs, and divides the bytes and the misses by cause.

### Overload

`sleeping-overload.toml` offers 2, 5 and 10 times the load that saturates one CPU of routers. In `thin-uplink-storm.toml` a third of the phones reboot behind 2.5 Mbit/s.
`satellite-uplink.toml` gives a region a shared link with a round trip of 700 ms, and `reconnection.toml` cuts every region from the spines for 40 s. The first ran on 4ced6a18, the second on 0cd01722 and the others on 0c496647, with
several runs side by side on separate CPUs of one machine. In `reconnection.toml` the simulator fell behind only in the 10 s after the repair. The figures for `crisis.toml` and `field.toml` are older.

| Workload | Figure | Target | Protocol 4 |
| --- | --- | --- | --- |
| `sleeping-overload` | Connected calls a second at two, five and ten times the capacity | | 188, 243, 183; 259, 244, 236; 247, 267, 250 |
| | The lowest of those as a share of the highest | 80% | **75**; 91; 93% |
| | Pushed attempts that ring, in the worst phase | 95% | 99.6; 99.6; 99.7% |
| | Refusals within 2 s, in the worst phase | 99% | 99.95; 99.97; 99.96% |
| | Hang-ups within 5 s, in the worst phase | 99.9% | 99.98; 100; 99.98% |
| | Time until ring success stays at 99% | 10 s | **11**; 9; 10 s |
| | Slowest login or wake | | 109; 95; 93 s |
| | Violations | 0 | 0; 0; 0 |
| `thin-uplink-storm` | Worst window of the largest region | 60% | 99.7; 98.3; 99.5% |
| | Slowest login | 60 s | 26; 24; 28 s |
| `reconnection` | The portals' CPU use during the cut, as a multiple | 2 | 1.59; 1.59; 1.60 |
| | Ring success from 10 s after the repair | 99% | 99.98; 100; 99.98% |
| `satellite-uplink` | Ring within 6 s plus the push's delay, in that region's worst phase | 99% | 99.8; 99.6; 99.3% |
| `crisis` | Slowest login | 60 s | 11\*; 11; 11 s |
| `field` | Slowest login | 60 s | 16\*; 13\*; 12\* s |

The other workloads had no violation in these runs. [The journal](stalls.md#the-gates) also has three invalid runs each of the first two, on a starved host.
`field-wan.toml` with an uplink of 20 Mbit/s has no current run. In one run of a copy at a quarter of its size, the slowest login took 40 s.

#### Capacity for awake phones

`overload.toml` and `capacity.toml` have all 30 routers of `small` on one CPU. The second has long access links and large descriptions. Commit c78c7244 and release 42c8ca2a ran the first side by side on five CPUs each, and
the second alternately on four. No run had a violation. The machine was busy, and every simulator fell behind in some phase, so an asterisk here marks only the phase shown. The target is to connect no fewer calls than protocol 3.

| Connected calls a second | Offered | Protocol 3 | Protocol 4 | Ratio |
| --- | --- | --- | --- | --- |
| `overload` | 2,000 | 1,970; 1,966; 1,666\* | 1,050; 1,047; 931 | **0.53** |
| | 4,000 | 1,904; 1,996; 1,896\* | 971; 971; 793\* | **0.51** |
| `capacity` | 1,000 | 858\*; 897\* | 540; 437\*; 456 | **0.52** |
| | 2,000 | 969; 970\* | 505; 417\*; 471\* | **0.49** |

Each ring needs a committed claim, which doubles the lighthouses' CPU time for a call. [The journal](cost-ledger.md#awake-calls-at-saturation) has the attempts to close that gap.

#### Beside Kamailio

Kamailio 5.6.3 is one plaintext, unreplicated SIP proxy with digest authentication. `bench/kamailio/run 3000` ran alternately with `cost.toml` at a quarter of its phones and rate, on the same busy machine. Both
offer 3,000 complete calls a second to servers on four CPUs. The figures of mist include keepalives, and its 30 routers have CPU time to spare at this rate, which raises the cost of a call.

| | Kamailio | Protocol 3 | Protocol 4 |
| --- | --- | --- | --- |
| CPU time for each connected call | 562; 531; 424 µs | 557\*; 631; 769 µs | 1,081\*; 814; 798 µs |
| Connected calls a second | 3,000; 3,000; 3,000 | 2,985\*; 2,968; 2,993 | 2,064\*; 2,963; 2,960 |

Protocol 4 takes about 1.5 times Kamailio's CPU time here. The gap is wider at the full 12,000 calls/s, where Kamailio took [173 µs](protocol-3-figures.md#cpu-per-call) and protocol 4 saturates the four CPUs.
At that rate, 68b264eb connected 5,058\*; 2,762\*; 5,795\* calls a second and protocol 3 connected 8,873\*; 5,987\*; 9,062\*.

### Hotlines

`go test ./test/hotline -run '^$' -bench NAME -benchtime 1x` runs each benchmark on the topology `small`. The figures are for commit 9a7d0dec, on three CPUs that other work shared.

`Team` has 200 callers and 30 operators, each a process of `mist phone`, and calls of 130 s. In all nine runs each caller connected once, and no call was dropped. The restart kills the hotline halfway, for 10 s.
Its runs preceded the rebase of that commit.

| | No fault | Restart | No fault, on saturated CPUs |
| --- | --- | --- | --- |
| A ring precedes that of an earlier caller by at most | 0, 0, 0 s | 0.06, 0.09, 0 s | 0, 0, 0.14 s |
| Median time from a free operator to its ring | 0.3 s | 0.3 s | 0.4 s |
| Longest such time, outside the minute after the kill (target: 2 s) | 0.47, 0.51, 0.50 s | 1.23, 1.04, 1.12 s | **3.25, 3.78, 3.03 s** |
| Longest such time in that minute, which includes the 10 s | | 9.8, 9.4, 9.5 s | |
| From the restart to the first ring | | 1.7, 1.1, 0.8 s | |

On the saturated CPUs a single hang-up also took up to 2.6 s. `WideAreaRing` has 60 callers, 10 operators and the backbone of `workloads/field-wan.toml`, but no delay at the phones. At commit 3ead88af its longest times were 1.70, 1.82 and 1.93 s.

`FullQueue` has 2,000 waiting callers, which are SDK phones in one process, and 30 calls a second between other phones. The table has the share of those calls that rang in 2 s.

| Phase | Three runs of 3ead88af | One run of 9a7d0dec, on saturated CPUs |
| --- | --- | --- |
| The queue is empty | 100% | 91.7% |
| It fills, and is full | 100% | 99.7% and 99.0% |
| The hotline is paused for 15 s | 96.6 to 97.1%, beside a whole test suite | 99.8% |
| The hotline is killed and restarted | Not all callers returned in 3.5 minutes. | 99.97%, and all returned within 150 s |

No frame was refused for a quota or an inbox in the run of 9a7d0dec. A second run ended when a starved router did not answer a status request, so **that commit has no run on idle CPUs.**
[The journal](hotline-recovery.md) explains the failed restarts, and has the figures of `InterruptedRecovery`.

### A phone's traffic

These are both directions with IPv4 and UDP headers, from `go test ./internal/lab/scenario -run 'BytesOnTheAir|BrowserOffer' -v`.

| | Packets | Bytes |
| --- | --- | --- |
| An idle hour, awake with two attachments | 666 | 48,649 |
| The same, behind a NAT with a 120 s timeout | 484 | 35,317 |
| A call with short descriptions, at the caller | 8 | 2,116 |
| The invite with Chromium's offer of 5,879 bytes, with video and two relay candidates | 1 | 801 |
| A roam | 15 | 2,376 |
