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
