# Regional homes, and calls between them

## Problem

[lighthouse-placement.md](lighthouse-placement.md) put every identity at the top. A domestic call then crosses the uplink four times before its ringback, and a
country without an uplink cannot call at all, although about 85% of its calls are domestic. That entry rejected a group in each region for two reasons: it
holds identity and region together, and a directory would have to follow each roam.

Both objections fall if the member chooses, once. The home is part of the address, so no directory is needed, and one group stays the only authority. What remains is
to keep the choice from costing global members anything: their lighthouse must not learn the other party's region.

## Decision

Global by default, a regional home by choice, and a stateless transit group between homes. `docs/protocol.md` has the formats.

Measured in simnet with 70 ms on each access link, 88 ms on each uplink, awake phones and seven calls, each from the dial to the hang-up:

| Call | Median ringback | Worst | Bytes of frames on uplinks |
| --- | --- | --- | --- |
| within a home | 315 ms | 315 ms | 0 |
| global, between two regions | 676 ms | 682 ms | 3,629 |
| regional to global | 681 ms | 688 ms | 3,174 |
| global to regional | 687 ms | 692 ms | 3,177 |
| between two regional homes | 685 ms | 695 ms | 2,722 |
| from abroad to a member at home | 672 ms | 685 ms | 3,660 |

That core has 2 ms between all routers, so it understates the extra hop, which takes up to 48 ms between the sites of the workloads. A forward is shorter than a frame with its handles, so a call between homes
is the cheaper one for the uplink. With the three sites of `addWideAreaDelays`, the medians were 347 ms against 798 ms for awake phones (0.44), and 520 ms against 1,101 ms for
sleeping ones without a push delay (0.47).

Three runs of `country-cut.toml` with real processes, side by side on 32 cores, had no violation:

| Figure | Gate | Runs |
| --- | --- | --- |
| `regional` during the phase of the cut | 99.9% | 99.991%, 99.991%, 99.972% |
| its worst window | 99% | 99.91%, 99.91%, 99.81% |
| other countries | 99.8% | 99.971%, 99.964%, 99.949% |
| attempts across the border back at 99% | 20 s | 4 s in each |
| ringback over a global call's, before the cut | 0.75 | 0.581, 0.578, 0.581 |
| the same in the last phase | 0.75 | 0.598, 0.594, 0.598 |

Counting frames had hidden some bytes. With 1% of loss on the access links, 40 domestic calls a second tripled the idle traffic of a small region's uplink, from 68 to 212 kB in 20 s. Each
retransmission made its routers probe all their idle links. The first guess, corrections of advertised delays, changed nothing. Only a retransmission toward the core now probes the uplink, and the same run has 73 kB.

## Options for the transit

| Option | Cost | Why not |
| --- | --- | --- |
| A direct link between the two groups | nothing | A global member's lighthouse sees the peer's region. |
| A table at the transit group | no bytes | It needs replication or a fixed member, and a call lasts for hours. |
| One key for all global groups, so that any can serve | no bytes | The party's own group could open the transit layer. |
| Nested boxes and handles, with every other call padded alike | 47 bytes in each box, 16 in each handle | Every call pays on the uplink. |
| **Spare bytes and one AES block** | 0 bytes in a box, 2 in a handle | Chosen. |

**The box** uses one encapsulation for both groups. The 3 bytes of routing data replace a quarter of the IV. Anybody can make a valid box, so its tag only prevents changes, and 72 bits suffice.

**The reply handle** needs 4 spare bytes for a group and a second header. Two come from the salt, which now links two handles of one minute with probability 2⁻³². A salt of 2 bytes would have
cost nothing, but two calls of ten messages would then share a handle once in 650 times.

**A block, not a stream.** The first sketch XORed the routing data. A seized party's group could then flip bits until the frame came back to itself, and so read the peer's group.

**No tag for the transit layer.** A forged block names an existing group about once in 2,000 times, and that group then drops it.

**A stateless transit cannot be invisible to an active observer.** It must carry the sender's group in a handle of the sender's own length, so some bytes of the original do not come back. A running lighthouse
sees the longer delay anyway. The spare bytes are therefore purely random, so that no key in a dump can test them.

## The deadline was a field

A frame's remaining lifetime shows how long it has traveled, and a lighthouse keeps the deadlines of the last 3 s. Rounding it down at the transit group would have marked transits, and rounding all
forwards down would have taken 0.5 s from every global call. A spine gives frames for a regional group 5 s instead, and the transit group's ordinary limit of 4.5 s erases the difference.
A regional phone's frame must therefore reach its spine within 1.5 s instead of 2 s, unless the phone knows that its link is slow.

A review with three core sites refuted that. A direct forward has lost the way from its spine, and left its group with 4.490 to 4.492 s. One in transit left with 4.498 to 4.500 s,
so a single frame marked a regional peer. The test had allowed 30 ms. Every forward between global groups is now cut to 4.4 s, which a spine's rounding to 4.0 s absorbs.

The same review found that a random transit group for each attempt marks a redial: with four groups, two calls of one regional peer came through different ones two times in three, and those
of a global peer never. The regional party's [slot](uplink-ledger.md#the-second-round) now selects the group. The price is that the calls to one regional hotline load one transit group, as those to a global one load its own.

It found nothing against the shortened tag. The key seals one plaintext, so the IV need not resist collisions, and a forger gets one online try in 2⁷² for a box that it could have made itself. The three
spare bytes are not authenticated, which is the known active test for a transit.

## A transit group that is down

One member of three suffices, so this is outside the promises. Without recovery, though, an outage of one group would hit a call between homes for a third reason.
Changing the transit group is easy, but a call ID that moves to another group would tell both lighthouses that the peer is regional. So every call outside a regional home
changes its route in the same way. That also carries a global call around a broken path between its two groups. Networks without a home behave as before.

A connected call reuses the PROBE by identity that repairs handles after a key rotation. It recovers after at most one probe interval of 50 s, 20 s of silence, and 10 s for each draw that hits the same group.
Two transit groups for every call would have doubled the handles.

## A cut

**Who tells the caller?** A refusal from the transit group would be the quickest, but no ordinary callee's group sends one, so it would mark the call. The portals' advice lists the unreachable homes
instead, the same for every phone. It only shortens the wait for a receipt, from 11 s to 2 s, so advice that is out of date stops no call.

**Who is told at once?** Announcing every change would let one region make all phones of the world receive a packet every 7 s. Portals announce only what concerns their own region, and members abroad poll.
The status of other phones can lag by one keepalive interval.

**An explicit end of the fault.** Health reports expire after 4 s at each level. With that, the last of 24 phones was back 15 to 17 s after the repair of a cut of 17 s to 10 minutes. One empty list makes it 7 to 11 s.

## What failed

- **Counting regional groups in a spine's health and delay.** An idle or absent regional group has no delay, so the minimum over all groups would have hidden every overload of the core. A seized
  region could also have steered all phones to one spine group, by answering only that one.
- **Requiring advice from after the dial.** A held attempt sends nothing, so a member abroad waited for 11 s. Advice about the phone's own home is polled, and needs no such test.
- **The path timeout of a phone at home** is measured on its short path. Its calls to other homes repeated the invite before any response could arrive, so they now use the class of 1 s.
- **A saved end expired after 16 wakes,** which a long cut exceeds. Wakes during a cut no longer count.

## Not built

A phone that hangs up across a cut and then sleeps is answered for by its own group for 15 minutes. After a longer cut its peer learns of the end at that phone's next wake.
Extending the period after each repair would let a seized region reopen it for the whole world. Storing the end at the sender's group would solve it; see [end-records.md](end-records.md).
