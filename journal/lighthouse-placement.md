# Lighthouses at the top, or per subtree with a directory

## Problem

A lighthouse holds identities, and it necessarily knows the child link by which it reaches each one. Where it
sits decides how much location that link gives away, how much load reaches the top, and how long a call's path
is. The original Mist is remembered to let a user choose a lighthouse anywhere above the portal, and to find it
through a lookup service.

## Options

The figures are computed, not measured, for the full topology: 1,000 portals, 40 regions, 3,000,000 phones,
12,000 calls/s of 6 messages, 2,500 roams/s of which 5% change region, and half of all calls within a region.
"Bits" is what one seized router learns about an identity's location, for uniform regions. With the Zipf(0.8)
population of the design-load workload, a region is 4.76 bits on average and 6.85 bits for the smallest, whose
anonymity set is 26,000 phones.

| | A. at the top, sharded by hash | B. one group per region, above its relays | C. one group per 5 regions | D. 75 lighthouses directly above the portals |
| --- | --- | --- | --- | --- |
| bits at a lighthouse | 0 (the spine group is random) | 5.32 (region) | 5.32 (the child link is the region) | 9.97 (the portal) |
| bits at the directory | no directory | 5.32, and travel over time | 3.00 | 6.23 |
| anonymity set | 3,000,000 | 75,000 | 75,000 | 3,000 |
| routers per message, same region | 8 (7 in a shared group) | 5 | 5 | 3 or 4 |
| routers per message, other region | 8 | 7, after a lookup | 6, after a lookup | 4, after a lookup |
| traversals/s at the top level | 141,000 at lighthouses (1,880 each), above 144,000 at spines | 36,000 at spines | 104,000 at 24 lighthouses | about 130,000 |
| directory load | none | 6,000 lookups/s, 125 writes/s | 5,400 lookups/s, about 110 writes/s | 12,000 lookups/s, up to 2,500 writes/s |
| a region that is cut off | cannot call | calls internally | cannot call | depends on placement |

## Decision

**[regional-homes.md](regional-homes.md) replaces this decision.** A remains the default, and a member may now choose B, without its directory.
The original argument follows.

A. Every other option puts identity and region in one process, which is the one thing that must not happen,
and for an informant the country alone can be enough. B and C also need the directory and two lighthouses to
agree during a cross-region roam, so freshness would need a protocol across Raft groups. A's load at the top is
under 2,000 frames/s per process, and it scales by adding groups.

The price is three more routers on a local call, and no calls inside a country that loses the spines.

A's zero holds only if the path to the lighthouse is independent of location. "Choosing the nearest healthy
replica" looked like a free optimization. But if relays chose the nearest spine, the spine that delivers a
`REGISTER` would tell the lighthouse up to log2(3) = 1.58 bits about the region, and likewise a relay member
would tell a spine about the portal. Those two hops therefore use `node.SelectUniform`; only the hops after them
prefer the nearest member.

## What could be read of the original

The starting design marks four statements about the original as recalled, not read. A search of stored web pages
found copies of the ICDCS 2002 paper and of the technical report "Routing through the Mist: Design and
Implementation", but returned only the abstract and the start of the introduction of each, plus three sentence
fragments of the report and the abstract of Al-Muhtadi's 2007 "Mist2" paper. A second search worded after the
protocol sections, and two searches of public repositories, found nothing more.

| Recalled statement | Result |
| --- | --- |
| The user picks a lighthouse from the portal's list; higher is more private and slower. | Not confirmed. One fragment confirms only that a device sends a registration request to a nearby portal. |
| A lookup service maps an identity to its lighthouse. | Not confirmed. |
| One parent per router; each hop swaps the handle through a table. | Not confirmed. The Mist2 abstract claims better "resilience to router failures" than Mist, which is consistent with it. |
| One ciphertext passes unchanged from portal to lighthouse. | Not confirmed. |

Nothing that was read contradicts them. The documentation credits the paper for the idea and makes no claim
about its details.
