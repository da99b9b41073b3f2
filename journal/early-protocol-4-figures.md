# The first figures of protocol 4

These figures are of b93c0337, before [the request moved into a wake's first packet](first-packet.md) and before the work on [traffic](call-traffic.md) and
[CPU time](cpu-per-wake.md). [docs/performance.md](../docs/performance.md) has the current ones, the definitions and the links' conditions.

The machine was a virtual machine with 32 AMD EPYC vCPUs whose host has other tenants. Several runs shared it, each on its own CPUs. Protocol 3 is release 42c8ca2a with
a newer report. Semicolons separate runs. A run whose simulator warned that it fell behind is not valid, and has an asterisk.

## From the tap to the ring

`mist sim workloads/tap-to-ring.toml --topology medium` ran on 16 CPUs. It has 100,000 phones, of which 90% sleep and 10% are off, and 600 calls/s.
A tenth of the idle periods end with the application killed. In the second phase a router at every level crashes. No run had a violation.

| | Protocol 3 | Protocol 4 |
| --- | --- | --- |
| Ring success | 77.6% | 93.5; 93.4; 81.6%* |
| Ring success without a fault | 82.4% | 96.4; 96.4; 91.8%* |
| Worst window, with the crashes | 61.8% | 84.9; 85.2; 53.5%* |
| Ring within 20 s | 98.8% | 99.88; 99.89; 99.81%* |
| Median ringback without a fault, less the push's delay | 1,892 ms | 1,720; 1,720; 1,769 ms* |
| Median ring, likewise | 1,515 ms | 1,345; 1,344; 1,383 ms* |
| Killed callees that ring within 4 s plus the push's delay | 4.4% of 654 | 99.6% of 557; 99.5% of 583; 99.4% of 539* |
| Attempts to killed callees that are lost | 8 | 0; 0; 0* |
| Router CPU per attempt without a fault | 6.8 ms | 7.1; 6.9; 7.1 ms* |
| Uplink bytes per attempt without a fault | 7,036 | 8,133; 8,194; 8,154* |

**The goal of 99.8% ring success is missed.** A call between sleeping phones needs two wakes in turn, which leave less than 300 ms for a lost packet
or a dead portal. Every attempt of the protocol 4 runs rang, was reported, or was counted as dropped by a full inbox (29 to 45 in a run).

### Lost pushes

`push-loss.toml` is the same workload with a push service that loses a tenth of its messages. No run had a violation.

| | Protocol 4 |
| --- | --- |
| Ring within 20 s | 98.94; 99.14; 99.11%* |
| Ring success without a fault | 88.0; 88.3; 82.1%* |
| Attempts to killed callees that are lost | 0; 0; 0* |

**One run misses the goal of 99% within 20 s.** Nine in ten of those misses end as `callee_busy`, because the callee has entered another call before the
repeated push arrives. Through a real ntfy 2.21.0 on loopback, all 120 calls to `mist phone` rang within 20 s. The median for a suspended phone was 0.3 s, and
5.3 s or 11.3 s after one or two lost pushes. A killed phone took 1 s longer.

## Awake phones

`mist sim workloads/awake-wan.toml --topology workloads/three-groups.topology.toml` has 8,000 awake phones and 150 calls/s. After 20 s it loses the
nearest core site. Each protocol ran three times, alternately, on 8 CPUs, without a violation. At least 99.95% of the calls rang in time.

| | Protocol 3 | Protocol 4 |
| --- | --- | --- |
| Median ringback | 761; 761; 760 ms | 799; 800; 798 ms |
| Median ring | 370; 370; 370 ms | 798; 799; 798 ms |
| Median ringback without that site | 790; 793; 793 ms | 922; 920; 922 ms |
| Median ring without that site | 396; 399; 398 ms | 922; 919; 921 ms |
| Uplink bytes per attempt | 4,042; 4,024; 4,123 | 4,786; 4,767; 4,801 |
| Router CPU per attempt, on lightly loaded routers | 4.1; 4.6; 5.1 ms | 6.4; 6.9; 7.4 ms |

A phone rings only after its claim has committed, so the ring comes with the ringback. Without the nearest site, a commit crosses the longer link between the other two.

## Faults

`mist sim workloads/faults.toml --audit` kills, pauses, partitions, wipes and restores a router at every level, at 400 calls/s on loopback. In one run all
54,298 eligible attempts rang in time, and there was no violation and no audit finding.

`group-down.toml` stops all three lighthouses of one of three groups for 40 s, at 200 calls/s among 30,000 phones. These runs are of a slightly later
commit than the others.

| | Protocol 4 |
| --- | --- |
| Violations, including lost calls | 0; 0; 0; 0* |
| Time to `busy` for the attempts that start during the outage, p99 | 14.3; 14.5; 14.3; 14.4 s* |
| The same, at most | 15.8; 15.4; 15.0; 15.0 s* |
| Ring within 20 s after the group's return | 99.99; 99.93; 99.98; 99.91%* |

**Two runs miss the goal of `busy` within 15 s.** Up to three attempts in a run time out without a ring, a report or a dropped count. The history does
not show whether their records had committed.

## Cost of a call between sleeping phones

`mist sim workloads/sleeping-cost.toml --topology workloads/cost.topology.toml --router-cpus 0-1` places 450 complete calls per second. That nearly saturates
the two CPUs with either protocol. These figures are for one attempt, from one run each.

| | Protocol 3 | Protocol 4 |
| --- | --- | --- |
| Uplink bytes | 9,311 | 10,244 |
| Access packets | 89 | 101 |
| CPU time of routers and push gateways | 3.5 ms | 3.8 ms |

## A phone's traffic

These are both directions with IPv4 and UDP headers, from `go test ./internal/lab/scenario -run 'BytesOnTheAir|BrowserOffer' -v`.

| | Packets | Bytes |
| --- | --- | --- |
| An idle hour, awake with two attachments | 668 | 48,756 |
| The same, behind a NAT with a 120 s timeout | 492 | 35,802 |
| A call with short descriptions, at the caller | 13 | 2,603 |
| The invite with Chromium's offer of 5,879 bytes, with video and two relay candidates | 1 | 990 |
| A roam | 15 | 2,314 |

## `tap-to-ring.toml` at af9bbab9

Three runs alternated with protocol 3. Ring success was 99.965, 99.952 and 99.965%, against 78.6, 77.9 and 77.8%. The worst window had 99.81, 99.84 and 99.89%, against 62.6, 63.6 and 63.2%.
All 1,722 attempts to killed callees rang in time.
