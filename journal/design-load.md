# Carrying the design load

The figures are in `protocol-3-figures.md`. This entry holds the choices behind them and what went wrong.

## The layout on separate machines

Shards divide identities at random, not by country, so no phone machine is near "its" portals. Putting the phones at the routers'
sites would have added 40 ms to three quarters of the access links, on top of the workload's own delay. They got a site of their own
with no delay to the others, which also keeps the bound on clock skew at a few milliseconds, so the checker orders almost everything.

Each machine runs one level. For the power-loss test this is essential: if portals lose power with the lighthouses, every phone
registers again and a lost binding is repaired before the roll call can find it. `mist cluster generate` gained `HOST=LEVEL` for it.
The first plan's loss of all three lighthouse machines slipped past the end of the load, so a second run repeated it at 1,000 roams/s.

## With wide-area links and an MTU of 1,500

At b191f84 these conditions gave a worst window of 87%, and with the hot region 4% there and logins that waited over 4 minutes. Those
runs had another layout, and were not repeated. Portals, relays, the three top sites and the phones are six sites, with the delays and
losses in `docs/performance.md`. Listing one `HOST@SITE=LEVEL` per router, each with a site name of its own, makes
`mist cluster generate` place the routers in that order. At 50 s a script killed a portal and a relay of the largest region, a spine
and a lighthouse leader, and it restarted them 30 s later. It did not search all machines for the busiest of each level.

| Layout, machines x vCPUs | Phones | Largest region's portals | Other portals | Its relays | Other relays | Spines | Lighthouses | Router vCPUs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 40 x 3 | 13 x 2 | 32 x 3 | 3 x 4 | 16 x 2 | 24 x 2 | 39 x 2 | 292 |
| B | 40 x 3 | 25 x 2 | 32 x 3 | 3 x 4 | 16 x 2 | 24 x 2 | 39 x 2 | 316 |
| C | 64 x 4 | 25 x 4 | 56 x 4 | 3 x 6 | 20 x 4 | 24 x 4 | 13 x 4, 26 x 3 | 648 |
| D | 40 x 5 | 25 x 2 | 32 x 3 | 3 x 4 | 16 x 2 | 24 x 2 | 39 x 2 | 316 |

These are all the runs, in order. "3525dd2+" is that commit with the limiter of ea7e0ed.

| Run | Commit | Layout | Workload | Worst window: all, largest region, others (%) | Refused | p99 ms | Slowest login | Violations | Audit findings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 2cfc40f | 8 machines, `medium` | 40,000 phones | 99.967, 99.927, 100 | | 888 | 11 s | 0 | 0 in 12 routers |
| 1 | 2cfc40f | A | design | **99.297**, 97.981, 99.998 | 1,893 | 959 | 38 s | 0 | 0 in 15 |
| 2 | ec9c4eb | B | hot | 99.884, **99.739**, 99.957 | 1,489 | 1,017 | 13 s | see below | |
| 3 | 3525dd2+ | C | ramp to 60,000/s | 100, 100, 100 | 10 | 906 | | 0 | |
| 4 | 3525dd2+ | C | design | 99.997, 99.992, 100 | 0 | 880 | 12 s | 0 | 0 in 14 |
| 5 | 3525dd2+ | C | hot | 99.998, 99.996, 100 | 0 | 912 | 12 s | 0 | |
| 6 | e20830f | B | hot | 99.842, **99.862**, **99.823** | 0 | 978 | 12 s | 0 | 0 in 14 |
| 7 | e20830f | D | hot | 99.994, 99.988, 100 | 22 | 953 | 12 s | 0 | |

- **Wrong guess: the largest region's relays would be the bottleneck.** With one of the three dead in the hot storm, the others used
  0.48 of a core each, with under 1 ms of queueing. At 60,000 calls/s no router used more than 0.55. I therefore built neither
  spilling into neighboring regions nor a second forwarding thread. MTU, ports, socket buffers and clock bounds needed no change.
- **Run 1** starved the largest region's portals. Two shared 2 vCPUs with a tunnel, and the machine was up to 96% busy while they got a
  quarter of it. The storm takes those portals from 150,000 to 410,000 packets/s, which I had not sized for.
- **Run 2 found a defect in the limiter.** A spine refused 3,127 requests with 0.37 of a core and under 1 ms of delay in every sample.
  Its host withheld 10% of the CPU time, so I suspected stalls. The backlog after a stall is admitted at the rate of a surge, which
  starts the limiter, and the jump in delay makes the first capacity estimate far too low. In a queue model at half of capacity, a stall
  of 100, 200 or 400 ms every 3 s refused 2.2%, 5.6% or 13% of the requests. The limiter now does not start while the delay falls fast
  enough to reach the target in 1 s, and the model refuses none. On the same layout, run 6 refused no attempt, against 1,489; it had
  other hosts and other commits too, so the model is the only measurement of the change by itself.
- **Run 2 also showed a blind spot of `mist check`.** It reported no violation, while every shard counted some (1,023 in the first): the
  simulator did not yet know the event `missed_call`. These were harmless, but a corrupted description would have been hidden alike.
  Phones now write their violations into the history (5171871). For the other large runs I read every shard's summary.
- **Run 6** lost its window to the simulator. One shard fell 2.6 s behind on a full machine, and its callers had 19 of the 20 sampled
  misses. An attempt is dated at its scheduled time, so those count. Run 7 gave only the phones larger machines. No shard fell
  behind, and 7 of 1,016,964 eligible attempts missed.
- **Unexplained:** the two misses in each of runs 4 and 5 never rang, and began in the storm. In the one such miss that I traced, in run 6,
  the attempt began 51 ms after the callee's login was acknowledged, and 1 s after the crashes. The age rule is the likely cause.
- All lighthouse leaders start at the first site, whose machines limited the setup: 150 to 175 s on layouts A and B, 65 to 80 s on C.
  Each shard's login rate then oscillates, probably because its pacer allows more queueing than the lighthouses do.
- Not measured: the rate at which routers saturate, more than 20 s at 60,000 calls/s, and a cap on the uplinks' bandwidth.

## With phones that sleep

These are all the runs of `design-load-handsets.toml`, with the sites, links and crash script above. Layout E has 703 router vCPUs:
25 x 4 for the largest region's portals, 48 x 5 for the others, 3 x 6 and 16 x 5 for the relays, 24 x 4 for the spines, and 13 x 5
and 26 x 4 for the lighthouses. The phones have 40 x 6. Six more machines of 6 vCPUs, two at each top site, run a push gateway and a
simulated push service each. The machines were about half busy, and their hosts withheld up to 62% of one machine's CPU time for 5 s.

| Run | Commit | Eligible | Missed | Worst window: all, largest region, others (%) | Post-dial less push: p50, p99 ms | Slowest login: `peak`, setup |
| --- | --- | --- | --- | --- | --- | --- |
| 8, a tenth on `medium` | c456554 | 97,329 | 19 | 99.906, **99.854**, 99.910 | 1,071, 1,393 | 12 s, 19 s |
| 9 | ff8a93d | 964,331 | 1,419 | **98.662**, **98.668**, **98.659** | 1,107, 1,443 | 13 s, 77 s |
| 10 | 2d12268 | 966,320 | 20 | 99.989, 99.973, 99.997 | 1,109, 1,384 | 13 s, 83 s |
| 11 | 84d2c0e | 964,822 | 32 | 99.977, 99.954, 99.985 | 1,097, 1,369 | 13 s, 105 s |
| 12 | f62c667 | 964,862 | 4 | 99.995, 99.996, 99.995 | 1,099, 1,372 | 11 s, 37 s |

No run had a violation, and no shard warned. After each, an audit of 8 to 12 routers of all levels had no finding. The workload kills no phone.

In run 11 the portals used 45 cores, the relays 12, the spines 10, the lighthouses 26 and the gateways 5.6; runs 9 and 10 are within 7% of
that. The lighthouses acknowledged 21,900 registrations a second in 990 Raft proposals. An attempt caused 0.64 pushes. The largest region
uploaded 97 Mbit/s, and 125 in the storm. The tunnels took another 116 cores.

- **Run 8** had 15 machines. In the four misses that I traced, the callee suspended just after the invite. 4555745 had already changed that.
- **Run 9 found a defect in the gateway.** 1,397 of its misses began in the first second, when the pushes rise from none to 8,000 a second.
  The services accepted them about 1 s late. Each request that found no connection started its own TLS handshake, 128 at a time for each
  service, on machines that the pushes alone keep half busy. The gateway now starts two dials per 50 ms for each service, and drops a waiting
  dial when its request ends (2d12268). On the same layout, runs 10 and 11 missed no attempt in the first 47 s. They had other hosts and other
  commits too; the change by itself takes a test's 100 simultaneous pushes from 100 dials to at most 16. I did not give the gateways larger
  machines or warm them up first, because a real surge also finds them without connections.
- **Run 10 is not the workload.** One spine's machine never received its files, so that spine was down throughout. The crash script waited for that
  machine, and killed the other three routers at 68 s. Check that every router is ready before starting the shards.
- **Run 11** had its router crashes at 51.5 s. 25 of its misses began between 47 and 52 s. Most sampled ones were under 0.5 s late, but one wake that
  began just before the crashes took 11 s; I did not find out why. One small region had a window of 99.806%.
- **Unexplained:** in the 15 s after the routers restart, a few invites of callers in the largest region cause their push about 1 s late. Run 10 had 10
  such misses, and run 11 up to 6. None of the traced callers had just woken, so an attachment that the restarted portal has lost is the likely cause.
- **In runs 9 to 11 the setup's slowest login exceeded the 40 s that `peak` must meet.** The setup offers 3,000,000 first logins as fast as they complete, and took 159
  to 191 s. In run 11 one machine with two leaders served about 1,550 a second and refused 1.6 million requests, eight times as many as the other
  twelve of its site together. The pacer has one window for all groups, so the logins in flight collect at the slowest, and a refused login kept no position.
- **Run 12** has the changes of the next section, and had its crashes at 49.6 to 49.9 s. No attempt missed in the storm or around the crashes, and
  the worst region's worst window had 99.970%. All four misses were under 0.8 s late; in each, the push began 0.4 to 1.4 s after the attempt, and in two the caller
  was roaming. The portals used 32 cores, the relays 12, the spines 9, the lighthouses 25 and the gateways 5.1. The largest region uploaded 80 Mbit/s, and 105 in
  the storm. It had other hosts and many other commits, so I cannot attribute these gains. It lacks 6d19fdd, which changes a relay's admission on a full uplink.

## The order of refused logins

That machine's two leaders each served 780 logins a second for 150 s, and refused seven requests for each. New logins competed equally with
returning ones, so every transmission was an independent draw and the wait was exponential. With a mean of about 9 s, the largest of 240,000 such
waits is 9 s x ln(240,000) = 111 s. A storm in the field has the same defect: a phone that reboots first can be served last.

I reproduced it in virtual time, with the production limiter before a queue that serves 1,000 logins a second, each with a push token's two parts.
Each cell is the slowest login in seconds, from one seed.

| Design | Standing backlog of 7,000 | Of 18,000 | 45,000 logins in 30 s | 60,000 in 30 s |
| --- | --- | --- | --- | --- |
| Before | 106 | 132 | 50 | 67 |
| One decision for both parts | 91 | 127 | 46 | 64 |
| Also count `retry_after` from the first refusal, up to 15 s | 26 | 126 | 42 | 71 |
| The same, up to 120 s | 26 | 45 | 34 | 45 |
| That, with a jitter of 20% in place of 50% | 61 | 48 | 36 | 51 |
| That, with twice the rate of retries | 46 | 66 | 41 | 54 |

- **The phone keeps its own position** (176b20c). The router already adjusted `retry_after` to hold the rate of refusals, so it needs no table and no new
  field. A table of waiting requests would hold traces that routers must erase. An age in each frame would let a flood claim the head of the queue.
- **The first version collapsed** with 150,000 logins in 30 s: every phone older than the largest `retry_after` returned each 0.3 s, and the refusals
  took the whole server. The largest value, now 60 s, therefore means "at least", and a phone then waits 15 s as before. Such a backlog is served in random order.
- **The cost** is up to half as many refusals again, and 5 to 10% of the model's mean rate, which includes the idle time before the last phones return.
- **The two parts of a token** were admitted independently, which wasted 5% of the leader's work. In the largest storm that model never finished.
- **The setup also pauses** while a login has waited 10 s (06edc73). The pacer's window is the total rate times a budget of about 1 s, and one slow group
  of 25 can hold all of it: a mean wait of up to 25 s, in any order. A window for each group would have three logins a second to measure in each of 240 workers.
  Every login still counts in the report.

With both changes, run 12's setup took 154 s in place of 191. The 99th percentile of its logins fell from 19.9 s to 6.8 s, and the slowest from 105 s to 36.7 s.
The leaders refused 1.9 million requests, spread over more machines than in run 11. That is one run, it does not separate the two changes, and the margin to 40 s
is small: one delay of a phone can still last 22 s.

## Across four sites, with TLS links and an MTU of 60,000

The first run missed no attempt, but its p99 was 1,013 ms. The 99th percentile is an attempt that lost one packet, so it is the first
timeout plus a slow round trip; `phone-retransmission.md` has the change that brought it to 969 ms. The round trip exceeds either
timeout, so nearly every invite is sent twice there.

The ramp was limited by the test bed before any router process. I sized the phones' machines from the simulator's own cost (0.85 ms per
call), and underestimated the tunnels, which took 40 to 55 of their 132 vCPUs and two thirds of the routers' busy time. A ramp to
60,000 calls/s needs about twice the phone machines and a real network.

## On one machine

| Attempt | Result |
| --- | --- |
| 600,000 phones, before routers batched | The simulator collapsed (`simulator-scheduling.md`). |
| 3,000,000 phones beside six fuzzers at niceness 19 | 2,500 registrations/s with 17% of the CPUs idle and up to 67 runnable threads on one CPU. The likely cause is that the kernel groups processes by session, so niceness gave the fuzzers no lower share. |
| The same, with the run's scheduling group favored | 10,500 registrations/s at first, and about 1,900 of 12,000 calls/s rang. It hit a 10-minute limit in the drain, so it was not checked. |
| One quarter of the load | No miss in 242,155 attempts, on 23 cores. |
| 0.4 of the load | Fine until the storm. Then 76,182 of its 80,000 logins waited until the calls stopped, and 31 hang-ups took over 60 s. |

In the last row, about 50 logins/s completed in the region while 98% of calls were still admitted. My unconfirmed
reading is that the shortage of CPU is machine-wide, so refusing does not lower a portal's delay and its limiter falls to its floor of
100 calls/s. That covers the portal's invites, but a small part of a storm, and a roaming phone cannot hear a hang-up until it has
attached and registered again.

Preferring the handshakes of roams and of logins that have started (4e76369) removed the late hang-ups: a second run had no violation.
It did not help the storm. 70,643 registrations still waited for the drain, and the worst window fell from 97.7% to 92.1%. That run also
had the 350 ms retransmission, and the two effects were not separated. [admission.md](admission.md#a-storm-on-a-machine-whose-cpus-are-full) has the later work on it.
