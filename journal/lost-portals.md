# When a region loses 30% of its portals

## Problem

`country-crisis.toml` kills three of the largest region's ten portals, and they do not return. At a1934f90, 5 to 6% of the calls *within the regional home* were late in every
later window, although they use no uplink. I had expected the uplink to explain all misses.

The history showed wakes of 1.6 to 1.9 s. A wake drew two portals blindly. Both were dead for 7% of the wakes (9% in a large region), and the phone first retried those two. Half of all wakes had one dead portal,
and then registered a second time. A caller that was already waiting learned of the loss at its next refresh, and was 2 to 7 s late.

## Changes

Each row is one run of the workload on 12 shared CPUs. A figure is the late attempts with a party in that country, from 60 to 90 s. Later windows and other runs were disturbed by the host.

| Change | Late |
| --- | --- |
| Before | 128 of 2,963 |
| Portals report the lost portals with each reply to a registration, and the phone saves them for its next wake. | 52 of 2,967 |
| The notice of a loss reports them too. The second portal gets a standby copy of the first packet. Two silent portals are replaced at once. | 7 of 3,088 |

The first rows leave the phones that are attached at the crash. `go test ./internal/lab/scenario -v -run OfACrisis/portals -crisis-seeds 3` measures those in virtual time: 50 calls a second for 8 s,
with 6 of 20 portals lost after 3 s and both parties in that region.

| Change | Awake callers, late | Sleeping callers, late |
| --- | --- | --- |
| The three changes above (two seeds) | 7.4% | 2.0% |
| A waiting caller watches its portals, and fails over with the first packet of a wake. | 4.1% | 0.5% |
| That packet carries the invite, if it has no receipt. The changes in [uplink-ledger.md](uplink-ledger.md) landed with this row. | 1.3% | 0.9% |

The last column has 6 and 11 late calls of 1,200. Only a call in progress at the crash can be late there, and I did not establish whether the difference is chance.

## Logins of phones that were off

A phone that reboots knows of no loss, so half of those logins drew a dead portal and waited for the handshake's timeout of 1 s, and then 2 s. At full size that raised their median from 440 to 1,290 ms for the whole storm.
A login now replaces its second portal about one round trip after the first has answered, at most three times, unless a portal has deferred it (710bf087). It needs no report, so no single portal can steer its choice.

| `TestLoginReplacesALostPortalSoonAfterTheOtherHasAnswered`, 200 logins | Median | 75% | 90% | 99% |
| --- | --- | --- | --- | --- |
| Before | 1,383 ms | 1,691 | 3,064 | 4,133 |
| After | 767 ms | 1,039 | 1,510 | 3,857 |

The slowest have drawn two dead portals, and have no measured round trip to go by.

## Why it is built this way

- **The relay decides on the standby copy.** It knows of a portal's crash at once and exactly, while the portals hear of it after 4 s. The copy costs access bytes and no packet, and crosses the uplink only after a failure.
- **Two portals must agree on a lost one.** A single seized portal could otherwise name all others, and so keep a phone or recognize it at its next visit. The portals that a wake has found silent are not saved, for the same reason.
- **A switch starts a new request.** A request's route is that of its first transmission to arrive, so the same bytes must not pass through other portals. If the old request has committed, the
  new one meets a conflict and takes one more round trip to the lighthouse. That is the price on a link that has suddenly become slow, or whose radio takes long to start.
- **A failover needs a third portal's reply.** An awake phone's radio is often idle at the tap, so silence alone would cause a registration in many calls.

The watch costs two packets for each 750 ms that a caller waits, for at most 8 s.

## Options that were not built

| Option | Why not |
| --- | --- |
| A third attachment | It lowers the double losses from 9 to 2.6%, but costs half as many handshakes again, and changes the stored handles. |
| Probes to spare portals with every wake | They would tell a slow link from two dead portals, for a tenth more access packets all day. |
| Heartbeats while a phone lingers after a call | They would protect awake callees, for about 20 more packets in each call. |
| Portals in different failure domains | It would remove the double losses of a site's outage. The workload's failures are independent, so it shows nothing. |

## What remains

An idle, awake callee with two dead portals rings only after its keepalive or a push. By calculation that is about 0.8% of the country's attempts in the window of the crash, which is most of the 1% that the target permits.
