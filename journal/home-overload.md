# Overload in a region with a home

## Problem

A portal refuses by the delay that the spines report in their frames, and tells all its phones to throttle. It averaged the reports of the core and of the region's home. With a
reported delay of 65 ms at the spines of either one, and 600 calls a second to them, the second call of the other home ended as `busy`. A cut exists to make the two independent, and so must admission.

## Options

| Option | Why not |
| --- | --- |
| Two limiters at the portal | It decides on a handshake before it can read the spine group. A flag in the clear would show every observer the kind of phone. |
| The kind of phone in its attachment, for the throttle | A dump of the portal would show it. |
| Tell the portals the lower delay, and leave the rest to the spines | The excess would cross the uplink, and spines refuse only from 66 ms. |
| **Tell the portals the lower delay, and let the relay refuse for the rest** | Chosen. |

A relay already has a limiter for each spine group, whose target of 20 ms is close to the portals' 16 ms. It adds the excess of that group's home to the uplink's backlog.

## Cost

If only one home is overloaded, each refused call has cost its portal a handshake, and no phone throttles itself. Once the portals' own CPUs fill up, they refuse for that, for both homes alike.
`TestOverloadOfOneHomeRefusesNoCallOfTheOther` checks both directions in the deterministic simulation. No run of real processes has measured it.

## Calls that leave the home

`country-crisis.toml` at an eighth of its size, with an uplink of 1 Mbit/s, had 26 `unreachable` in the first 16 s of its roll call. The first guess was the checker, which a push during the failed attempt
does not satisfy. But it was right: each of the 34 attempts that timed out had been admitted and pushed, and 14 of their callees needed 15 s or more to register.

In the first 10 s, 138 of 239 calls of the region's global members were refused for overload, and none of the 374 calls from its home to global members. Those cross the uplink between two lighthouses, and pass no relay's limiter for the core.
The lighthouse's own gate was made for the core. It takes the lowest delay among a group's members, although invites go to the leader alone, and it never refuses 20 calls a second for each group.

A regional lighthouse now has one more limiter, with the relay's target and unit of cost, on the backlog of its links to the global leaders.
Measured on the roll call of 3,000 phones in the same network, about 2,600 attempts, on an overloaded host:

| | Before, 2 runs | After, 2 runs |
| --- | --- | --- |
| Calls from the home to global members: refused | 0, 0 | 101, 145 |
| The same: timed out or `unavailable` | 23, 13 | 0, 4 |
| All attempts: timed out or `unavailable` | 42, 23 | 11, 16 |
| All attempts: rang after more than 6 s | 286, 241 | 156, 171 |
| `unreachable` | 5, 6 | 3, 3 |

With 10 Mbit/s, 80 calls a second and four kills or pauses of lighthouses in every group, it refused none of 3,951 attempts.

Most of the remaining timeouts end as `gone`, which [full-uplink.md](full-uplink.md) traces.
An experiment let saturated links keep invite frames of up to 420 bytes, meant to be the refreshes, for 1 s in place of 100 ms.
It left 2 and 8 `gone`, against 3 and 8, and 1 `unreachable` in each run, so it was not kept.

Calls into the home keep the old gate: a transit group's refusal for a region's uplink could show a global lighthouse the callee's region.
