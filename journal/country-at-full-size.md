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

## The next question

Does the uplink suffice, and does the home survive a cut, when the routers have CPU time? A ninth of the load on a ninth of the busy links answers that with 60 machines.
