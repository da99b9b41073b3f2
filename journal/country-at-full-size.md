# One country in crisis, at full size

## The question

Do the levels still hold together at full size? One machine runs a twenty-fifth of `country-crisis-full.toml`, and single routers at their share. It cannot show what
grows with the number of routers: 2,800 links that share one uplink and seldom batch, 25 elections at once, a directory of 1,040 portals, and
20 dead portals among 65. The load needs about 250 cores for routers and phones alone.

## Emulating the links on separate machines

The runs of protocol 3 (`design-load.md`) took their delays from the test bed, and their crashes from a script. That could not express this workload: the test bed limits
the rate between two sites, while the country's routers share one limit toward three, and a script cannot stop the phones' packets and pushes at a border.

| Option | Why not, or its cost |
| --- | --- |
| 50 Mbit/s to each core site | It leaves 100 Mbit/s after the loss of a site, and is another workload. |
| Route the uplink through one machine with NAT rules | It needs privileges on every host, and a second model of the links. |
| A controller that sends faults to the hosts | It needs an authenticated channel for commands. |
| The simulator's own proxy on every host (chosen) | Each datagram crosses two proxies, which use the routers' CPUs. |

Routers keep loopback addresses, as on one machine, so the model, the partitions and the degradations are the same code. The sender's machine, or that of the region's uplink, decides
each datagram's delay, and the receiver's machine waits it out. The datagrams for one machine can therefore wait in a bundle for a quarter of their delay without arriving later, which
divides the packets on the real network. Every host derives the same faults from the workload and the seed, and needs only the start time.

Two things differed between shards and one machine, and would have distorted a cut. A caller's shard did not know that the callee had roamed abroad, which after 70 s holds for 0.3% of the phones; their calls would
have counted as inside the country, against a limit of 0.1%. It also did not know that a peer had been killed or replaced, so the drain waited 70 s for that hang-up. Shards now publish both.

## Single routers at their share

`country-share.toml` ran on an idle machine of 32 vCPUs, before 9c4461cf and e654535f. The cells are cores in the last 30 s of the storm. Each row is one run.

| Load | Leader of the one regional group | Its follower | Portal | Relay | Regional spine | Simulator |
| --- | --- | --- | --- | --- | --- | --- |
| A ninth: 133,000 members | 0.83, 514 MiB, 225 MiB of disk | 0.17 | 0.35, its share | 0.18 | 0.16 | 11.9 |
| Half as much again; the simulator fell behind | 0.74 with 274 ms of queueing, and refusing | 0.19 | 0.55 | 0.27, its share among six | 0.16 | 15.0 |
| 2.25 times, for the relay | The run did not end within 380 s. | | | | | |

So the relay was never measured at half again its share. **The leader is the bottleneck, and I did not fix it.** At a fifth of the first load, logins took 30% of the three members' CPU time, and their two Ed25519 verifications 17%. Skipping
the certificate's for a known binding would save about 15% of a leader, but would accept a certificate whose signer has since been removed. I added groups instead. The simulator needs about 4 ms for each attempt, and its profile is
the phones' own cryptography and system calls; nothing of its own exceeds 3%, except the link emulator's 10%.

## The runs on separate machines

The machines were virtual, with hosts that have other tenants. Their traffic passes through tunnels that use their own vCPUs. Faults drew their routers from the seed, not by CPU time.

| Run | Code | Machines, vCPUs | Worst window in the storm: country, others | Slowest login | Violations | Valid |
| --- | --- | --- | --- | --- | --- | --- |
| 1: an eleventh, with an ample uplink | after 9c4461cf | 24, 110 | 96.5%, 94.0% | 45 s | 0 | no |
| 2: full size | e654535f | 233, 916 | 13.9%, 1.3% | 175 s | 480 | no |
| 3: a ninth | 56b354cf | 60, 181 | 66.1%, 88.9% | 84 s | 1 | no |
| 4: a ninth, with the cut | the same | the same | 99.83% inside the home, 98.5% | 128 s, across the cut | 0 | no |
| 5: a ninth, with an ample uplink | the same | the same | 99.14%, 98.7% | 45 s | 0 | yes |
| 6: a ninth without a home, for its bytes | the same | the same | not checked | | | unknown |

Run 6 had no faults and no limit on the uplink, and a quarter of the country rebooted at the storm's rate. All runs together took 308 core-hours, of which run 2 took 211.

- **Run 1's first start was stopped.** I had scaled every region's uplink down but kept only four regions, so the second largest filled its own in the setup. Later topologies keep 40 regions. Its placement also put all first leaders on one machine.
- **Wrong guess: smaller machines would escape the hosts' other tenants.** In run 1 those with 6 or 8 vCPUs lost most. In run 2 nearly all had 3 or 4, and lost about 130 vCPUs together, as much in the setup as under load. The loss moves: the quietest tenth in the
  first 20 s lost 14% during the phases, and the worst tenth 22%. Choosing machines by a probe therefore gains little, and I did not run the full size again.
- **Run 2 collapsed because I had sized it for dedicated cores.** On undisturbed machines, the surge alone took 0.59 of a core at a regional leader, 0.47 at a global one, 0.54 at a regional spine and 0.56 at a relay. The leaders that refused most
  in the surge were on machines that lost 1.3 to 2.2 of their 4 vCPUs. A starved leader keeps its role while it has more than 600 requests, because the load might be the cause. Two groups refused calls as `no_leader` long after the loss of the site; I did not find out why.
- **The power cut moves the load to the core.** It takes every powered phone of the country, so the simulator draws its callers elsewhere until they return. The site's loss falls into that time, and 16 spines were too few.
- **The emulator was also short of CPU time there.** Its one thread dropped datagrams on the machines with 12 relays or 2 spines, and on the one that ran all levels for the audit. Deriving the audit's identities during the setup starved that machine's leader, and the setup took 330 s. They are now derived after the phases.
- **Run 2's violations** were 253 `lost-hangup`, 200 `lost-call` and 27 `missing-end`. The three hang-ups that I read arrived after 63 to 73 s. In each sampled `missing-end`, the caller got `busy` for overload and the callee rang. I stopped the run about 45 s into its drain, so it had no roll call and no audit.
- **Run 3 shows that 150 Mbit/s are too few.** One machine's run has a few links across the uplink, and an allowance of a third. With the full size's frames for each link, the surge uploads 15.5 of 16.7 Mbit/s, and run 5 peaks at 19. Run 2's surge uploaded 143, which agrees.
  Lighthouses send 7 of those 15.5 in 4,000 packets a second, where run 1's three links needed about 1,000 packets for 5. Headers and acknowledgments on thin links are therefore what to remove next, for example by sending a home's transit frames through its relays.
- **Run 3's violation was the checker's** (4a3fdcb8). A push had been accepted 0.24 s before the only attempt that it listed, which was then refused. The phone had lost power in a call 34 s earlier, so its peer's query is the likely cause of that push.
- **Unexplained:** in run 5 the relays refused 1,134 eligible attempts at the surge's start, with at most a tenth of the uplink in use. In run 4, calls across the border were not back at 99% within the 20 s that followed the repair.

For another run at full size, use dedicated cores, or the rules in `docs/performance.md` with about 42 global spines. Reduce the upload first, because more groups increase it.
[Where the time goes](where-the-time-goes.md) has the later runs.
