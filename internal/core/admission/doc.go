// Package admission decides which new work a router accepts. A [Limiter] follows the measured delay of
// CPUs and links, so no operator sets a rate. A [Quota] caps what one phone or identity may send.
//
// # Limiters
//
//   - A portal watches itself, its relays, and the delay that spines report, with a target of 16 ms in sum. It refuses
//     handshakes and invites, and counts the registration that follows a handshake as admitted. Its sources are addresses.
//   - A relay watches the uplink's backlog, in either direction, with a target of 20 ms. It refuses registrations and invites.
//     A second limiter of each [UplinkGate] adds the queue of the network, and refuses background work and a surge of calls.
//   - A relay of a region with a home watches the delay that only the home or only the core has, with a target of 50 ms.
//   - A regional lighthouse has an [UplinkGate] for the invites that leave its region.
//   - A spine watches itself, with a target of 66 ms. It refuses registrations and invites. Its sources are regions.
//   - A spine watches each lighthouse group, with a target of 66 ms. It refuses that group's registrations by the leader's
//     delay, and the invites of its members by the best member's.
//   - A lighthouse watches each other group and its leader, with a target of 66 ms. It refuses invites to that group.
//   - A lighthouse watches itself, with a target of 132 ms. It refuses registrations and invites.
//   - A spine watches each region's uplink, and its relays beyond 66 ms, with a target of 20 ms. It silently drops the
//     invites to it that no registration has released.
//
// A group's delay is that of its best member, so nothing is refused while one member can take the work. A [Gate] for work that needs
// the leader takes the leader's delay if that is higher, and ends its limit at a handover. A spine
// reports its own delay plus that of its fastest lighthouse group's leader, scaled by each region's share of its work. The
// backlogs of a disk and of the push gateways have bounds in the packages registry and push.
//
// A limiter starts once its delay has been 50 ms above the target for 1 s without draining, or above 1 s for 300 ms, or at once in a surge.
// That of an uplink waits only 100 ms. So does that of a portal whose CPUs are full, which also tolerates only 4 ms, and starts below its target in a surge.
// A lighthouse's own limiter is the last resort, and waits 3 s unless its delay exceeds 1 s.
//
// A limiter admits at the rate that holds the delay at the target, and stops 2 s after its last refusal. It never limits admitted calls or
// background work below the cost of 20 calls between awake phones a second. That floor is 3 for new calls, except on an uplink,
// because 1,000 portals may share one bottleneck.
//
// # Priorities
//
// A [Request] may borrow tokens while less urgent work has had more than its minimum share: a quarter of all work against
// admitted calls, and 58% of the new work for background requests against new calls. Otherwise the heaviest priority and source
// are refused first. The first step of a login or call is charged for most of the later ones.
//
// While logins wait at a portal, its target rises by up to 32 ms. The portals that share its lighthouses or its CPUs then
// refuse calls first. Once logins wait 2 s, a [BacklogReport] tells every portal, and those whose CPUs are full refuse calls by a [Yield].
//
// # The reaction of a phone
//
// A portal advises throttling once it refuses over a tenth of its new invites and at least 50 a second, and a phone follows
// that for 4 s. retry_after grows with the number of waiting phones, from 0.3 to 60 s. A phone counts it from its first refusal,
// and waits for the remainder ± 50%: 0.3 to 15 s, and about 1 s at most for an admitted call. docs/overload.md has the rest.
package admission
