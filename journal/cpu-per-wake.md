# CPU time of a call between sleeping phones

## Problem

Protocol 4 took 1.07 times the CPU time of protocol 3 on `sleeping-cost.toml`, routers and push gateways together. The gate is 0.8 and the goal 0.5.
[Fewer packets and frames](lean-frames.md) gave 0.96, all of it below the lighthouses. A profile at 200 calls/s then showed these shares:

| Work | Share |
| --- | --- |
| X25519: 10% at portals, the rest at spines, lighthouses and gateways | 14% |
| The push gateways, of which a third was the scheduler and the growth of stacks | 14% |
| The lighthouses' monitor thread and scheduler | 8% |
| Their disks, of which a seventh was `stat` | 7% |
| Their logic and Raft, with no function above 1% | 20% |

Fifteen processes share two CPUs, so each wakes with cold caches. A lookup in a map took as long as a small encryption.

## Method

Consecutive runs differ by up to 10% on this machine. Each comparison therefore ran whole clusters **at the same time on the same two CPUs**, at 150 calls/s each
with 8,000 phones, and read `/proc/PID/task/*/schedstat` over 20 s. That repeats to about 2%, and the relays show each cluster's offset. It overstates the
cost of wake-ups, because one cluster has a third of the workload's rate. The figures are ms of CPU time per second.

**Wrong guess:** `perf record` on one of two clusters is harmless. It added about 15% to that cluster, and hid the whole gain.

## Each change

| Change | Where | Before | After | Runs |
| --- | --- | --- | --- | --- |
| A timer slack of 1 ms, by itself | lighthouses, gateways | 233, 49 | 226, 50 | 1, at 100 calls/s |
| One processor, by itself | lighthouses, gateways | 233, 49 | 231, 47 | the same |
| **Both** | lighthouses, gateways | 233, 49 | 190, 40 | the same |
| **Heap on huge pages** | lighthouses, gateways | 280, 69 | 262, 66 | 1; a prototype had 274 to 252 |
| **Code on huge pages** | all levels' sum | 576 | 558 | 1; a prototype had 546 to 535 |
| **The spare follower syncs every 100 ms** | lighthouses | 238, 247, 235 | 232, 232, 231 | 3 |
| No `stat` for each record | lighthouses | 1.0% of all samples | none | profile |
| Push tokens in a slice, not a map | lighthouses | up to 1% | not measured | profile |
| One step of growth for a sender's stack | gateways | up to 1% | not measured | profile |
| Raw system calls for push requests | lighthouses | | not measured | They no longer wake the monitor thread. |
| All of them, against protocol 3 | all levels' sum | 711, 673, 679 | 536, 535, 542 | 3: **0.75, 0.79, 0.80** |

Alone at 450 calls/s, before the spare follower, three runs took 1,050, 1,127 and 1,129 against one of protocol 3 with 1,256. That is 0.84 to 0.90.

- **Slack and processors gain only together.** Any ordinary system call wakes the runtime's monitor thread, which then polls every 20 µs. With two processors a
  second thread also spins at each handover to the disk's goroutine. With one and no slack, the monitor takes the processor from each `fsync` and starts a thread for it.
  With both, a short `fsync` simply runs on the loop's thread, and a long one loses the processor after about 2 ms. A process that uses half a CPU gets all its processors back within 250 ms.
- **Huge pages** have a price while the heap grows, because the kernel clears and copies each range: 1.6% of the samples in a run's first minute. The code's pages are shared,
  but count in each process's resident size. Portals, relays and spines gained 3 to 4% in the prototype, and are left out: the kernel does not erase the small pages, and each router would grow by megabytes.
- **The spare follower** delays no commit while the other two members work. When one of those fails, the commits in progress take up to 100 ms longer. After a power
  failure of all three and the loss of two disks, a forced recovery from the spare one may lack 100 ms more. Holding back its *frames* would also save Raft's work, but that member authenticates phones by its table, which must stay current.

## What failed, or was not kept

| Idea | Result |
| --- | --- |
| Key generation by the tables of `edwards25519` | 20 µs against 27 in a loop, and nothing at a portal in two runs. The tables are probably cold there. |
| X25519 by `edwards25519` | 70 µs against 39. No maintained Go library is faster than circl. |
| Keeping the period of 6 ms down to 40% utilization | 1,127 against 1,129. |
| Updating the key clock at most every 50 ms | An estimated 1%. It delays announcements, and was not measured. |
| One ephemeral key for many handshakes | An estimated 2.4%. Noise forbids it, and a replayed initiation would repeat a key and its nonce. |
| Longer periods, or fewer commits | Each costs tens of milliseconds of ring delay. |

## Resumption tickets

Tickets are **not built**. A mock measured their upper bound: one hash replaced each X25519 operation and key generation of the access handshake and of the phone-spine layer.

| | Portals | Spines | All |
| --- | --- | --- | --- |
| X25519 | 129, 135 | 79, 82 | 584, 598 |
| Mock | 77, 78 | 69, 70 | 521, 530 |

That is **11%**, or about 5% if the handshake keeps its ephemeral exchange. Neither form could be the default:

- A portal or spine that issues a ticket can link it to its use, and so two visits. The threat model states that those share no bytes.
- Each visit draws its portals and spine group anew. A ticket needs either the same ones, which marks a wake, or a key for the whole region, which one seized portal would then hold.
- Without the ephemeral exchange, that key opens the recorded traffic of every wake for as long as phones sleep.

An option that operators should never enable would be a second handshake to maintain and audit.

## Awake calls

**Awake calls still cost more than with protocol 3.** `cost.toml` at 1,500 calls/s with 12,000 phones, side by side on three CPUs, one run before the last two changes:

| | Lighthouses | Portals | Relays | Spines | All |
| --- | --- | --- | --- | --- | --- |
| Protocol 3 | 319 | 336 | 199 | 167 | 1,022 |
| Protocol 4 | 621 | 366 | 216 | 185 | 1,388 |

A ring now needs a committed claim, where protocol 3 wrote nothing. Of the lighthouses' time, the disk takes 12%, Raft and the inboxes 12%, threads 8%, and the followers'
copies of invites about 5%. The other levels carry the receipt and the grant. No local change removes those.

## Awake calls at saturation

**With all 30 routers of the small topology on one CPU, protocol 4 connects about half as many calls as protocol 3, and no small change helped.** The workload was `overload.toml` with 6,000 to 8,000 phones and one
phase of 3,000 to 3,500 offered calls a second. Two clusters ran at the same time, each with its own CPU for the routers. A figure is the ringbacks a second over 10 to 15 s. The machine's load average was 60 to 175,
so differences under 15% mean nothing. `capacity.toml` was not run.

In one run under `perf`, protocol 3 (7f48cd14) had 2,081 ringbacks a second and protocol 4 had 972. That build of protocol 4 had the paced collapse of the second table. Both filled their CPU.

| CPU time for each call, in µs | Protocol 3 | Protocol 4 |
| --- | --- | --- |
| Lighthouses: X25519 | 49 | 46 |
| Lighthouses: opening, routing and sealing frames | 57 | 72 |
| Lighthouses: claims, grants and acknowledgments | | 48 |
| Lighthouses: the table of attempts, with the followers' copies | | 21 |
| Lighthouses: Raft and the inboxes | 1 | 36 |
| Lighthouses: the disk | 1 | 37 |
| Lighthouses: the scheduler and the garbage collector | 7 | 47 |
| Lighthouses: collapsing huge pages | | 11 |
| Lighthouses: links and UDP | 27 | 63 |
| Lighthouses: the rest | 16 | 36 |
| Portals | 161 | 283 |
| Relays and spines | 138 | 258 |
| **Sum** | **457** | **958** |

A call took 7.5 frames from the portals upward in place of 6.7, and 10.2 from the spines downward in place of 7.2. The levels below the lighthouses cost nearly the same per second in both protocols, 526 against 623 ms.
Most of their time is therefore the fixed cost of wake-ups, and each microsecond that a lighthouse adds to a call also spreads that cost over fewer calls. Protocol 4 had 4,161 context switches a second against 2,376.
Its batch period moves between 6 and 24 ms, because a leader's delay makes the portals refuse before the CPU is full.

| Tried, and not kept | With it | Without it, at the same time |
| --- | --- | --- |
| Spines report a quarter of the leader's delay | 778; 705 | 739; 735 |
| Lighthouses always have two processors | 823 | 869 |
| Lighthouses have a higher scheduling priority than the other routers | 1,020 | 1,034 |
| No huge pages | 766 | 907 |
| A pause of 50 times its duration after each collapse of a huge page | 925; 1,022 | 893; 1,050 |
| A fixed batch period of 24 ms | 695 | 787 |
| That, a quarter of the leader's delay, and no huge pages | 1,008 | 1,139 |
| 24 ms, a target of 32 ms, and proposals 144 ms apart | 1,014 | not run |
| 48 ms, a target of 32 ms, and proposals 96 ms apart | 786 | not run |

- **Late refusals are not the cause.** The lighthouses refused 20 to 190 invites a second, and the phones refused most of the excess themselves. With the higher priority the lighthouses refused almost none, and no more calls rang.
- **Longer periods lose their gain to more frames.** The last two rows took 9.5 and 18 upward frames for each call. Those are probably retransmissions, because the commit and the grant lengthen the path to the ring. I did not count them by kind.
- **The admitted rate oscillates.** About every 5 s a leader's delay reached 100 to 370 ms, and a portal's capacity estimate then fell by up to half and took 4 s to return. The collapse of huge pages has that period, and took up to
  190 ms of CPU time within a second, summed over the six lighthouses. The pause cut its busiest quarter of a second from 65 to 20 ms, but connected no more calls.

Equal goodput needs less work for each call. These are the candidates. [A later profile](cost-ledger.md#awake-calls-at-saturation) bounds the gains of the first three.

1. Send the acknowledgment of a ring to the log in larger batches, or with the callee's next change. It is the second of a call's two changes, and usually needs a referral to the leader.
2. Route a phone's claims and invites to its leader. A follower now opens most of them, and refers the claims and the invites within its group.
3. Let a receipt postpone the caller's first refresh under overload, so that a period of 24 or 48 ms causes no retransmission.
4. Keep the invite's body out of the log of a call that rings at once. The report of an `unconfirmed` call needs it, so that changes a guarantee.

## What is left

At 450 calls/s: X25519 17%, UDP system calls 13%, gateways 12%, disks 5%, the scheduler 9%, and reading clocks 3%. The rest is spread over hundreds of functions that miss the cache.
The goal of 0.5 is out of reach without tickets, a single attachment and fewer commits, each of which gives up a promise or adds delay.
