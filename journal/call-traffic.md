# The traffic of a call between sleeping phones

## Problem

`workloads/sleeping-cost.toml` took 101 access packets and 10,244 uplink bytes for each attempt, against 88 and 9,360 with protocol 3. In a crisis
the uplink is the first limit, and each packet costs a portal about 5 µs. The aim was 44 packets and 6,550 bytes.

`TestLedgerOfACallBetweenSleepingPhones` lists every packet and frame of 20 calls on that workload's links, without loss. Each rings for 3 s,
lasts for 5 s, and is followed by the suspensions 2 s later. Only 42 of its 110 packets carried a frame, and 11 of its 32 frames repeated something.

## Gains

Each row is the ledger after that change, in the order in which they were made. Bytes include the 4 bytes that a link adds to a frame. Rows with
several changes were measured only together.

| Change | Packets | Uplink frames | Uplink bytes |
| --- | --- | --- | --- |
| before | 110.0 | 32.4 | 10,407 |
| [A description's values in binary](compression.md#values-in-binary), and body sizes that fit | 110.0 | 32.4 | 9,782 |
| The first heartbeat after 6 s, not 3 | 106.0 | 32.4 | 9,782 |
| The first lease in other packets, no correction for jitter, and no NAT test in a wake's first 25 s | 85.1 | 31.1 | 9,363 |
| *The [provisional invite](first-packet.md), for the delay* | 84.8 | 30.7 | 9,172 |
| One RINGING after a wake, an unacknowledged suspension, and a portal's timeout of 400 ms before the first lease | 75.2 | 28.6 | 8,593 |
| One reply to a wake, and no response to a refresh that crossed the RINGING | 60.6 | 24.0 | 7,291 |
| *The request in the first packet, for the delay* | 60.4 | 25.5 | 7,718 |
| A woken caller's second refresh after 2 s, not 1 | 52.0 | 21.3 | 6,421 |
| No probe of the portal that has just delivered the wake's reply | 50.5 | 21.0 | 6,311 |
| No NAT refresh after other packets, and no padding in a wake | 48.7 | 21.0 | 6,098 |
| The reply and the invite in one packet, and a wake's first keepalives without replies | 44.1 | 21.0 | 6,098 |
| A lease in each initiation, an unacknowledged copy through the second portal, and leases that wait for another packet | 41.4 | 21.0 | 6,098 |
| A suspension padded to two call IDs, not four | 41.2 | 21.0 | 6,034 |
| A caller's reply without an acknowledgment | 40.9 | 21.0 | 6,034 |

The ledger is optimistic. I expected busy callees to make an attempt of the workload 13% cheaper than a call, and it was about 9% dearer. Exponential durations have
more heartbeats, a lost hang-up cost 27 packets, and a busy callee got its record twice. The last two now take 4 packets, and 3 packets with 775 bytes, fewer.

## With real processes

Protocol 3 ran the whole workload on an idle machine. The other rows ran it at a tenth of its phones and rate, with a steady phase of 120 s, on two CPUs of a busy machine.

| Code | Access packets | Uplink bytes | Uplink packets | Ring success |
| --- | --- | --- | --- | --- |
| protocol 3 (7f48cd14), full size | 87.3, 89.7, 89.8 | 9,092, 9,403, 9,392 | | |
| the ledger's 41.4 | 45.2 | 6,821 | 10.1 | 100% |
| its 41.2, two runs | 44.7, 44.9 | 6,749, 6,740 | 11.3, 11.0 | 100%, 100% |
| its 40.9, beside a full test run | 44.5 | 6,721 | 10.7 | 99.956% |

At a tenth of the rate, fewer frames share a link's packet, whose headers take about 65 bytes. With an estimated 7 packets at full size, an attempt has about 6,480 bytes.

The other workloads ran once each at full size, side by side with protocol 3, at the ledger's 41.4. Their phones do not sleep, so the uplink bytes show the claims of
[call records](call-records.md). I did not find the cause of the late rings in `site-cut-wan`, whose 99th percentile rose from 1.4 to 7.5 s in one phase.

| Workload | Missed rings, protocol 3 and now | Access packets | Uplink bytes |
| --- | --- | --- | --- |
| `unsteady-wan` | 10, 15 of 66,000 attempts | 28.9, 30.6 | 10,283, 11,497 |
| `site-cut-wan` | 2, 1 of 30,000 | 33.0, 34.4 | 10,528, 11,979 |
| `short-nat` | 0, 0 | 37.4, 34.7 | 3,354, 4,055 |
| `faults` | 0, 0 | 69.6, 67.2 | 4,549, 5,278 |

## Why each is safe

**Heartbeats.** A heartbeat after 3 s was meant to fall into every outage that can lose all repetitions of a hang-up. But those take both portals, and leave a gap in each
portal's counter, which the next reply shows. So does a new clock epoch or an expired frame. An outage that loses them all ends at least 3.4 s after the last packet, so
a first heartbeat after 6 s still follows it within 3 s. A long call now has 40 heartbeat packets a minute, not 80.

**Leases.** The early keepalives only gave each portal [a lease that does not date the wake](arrival-order.md). A lease fits into any packet. A policy from the saved round trip is
replaced if the link has changed, at the latest 7 s after the call's last message. Until then that message shows anyway. `TestLeaseDoesNotShowThatAPhoneWasWoken` checks it.
That missed that the keepalives had also measured the link, so [they returned for longer wakes](bugs/handshake-marks-repair-policy.md).

**One reply.** The leader waited for each follower's fence report, so it sent *committed* and then *acknowledged*, each through both portals. Since
[call records](call-records.md), followers send nothing that the fence covers. The registry now enforces that, and the bound for other members
runs only from the election. The oracle's rule `stale-lease` therefore applies to leaders, and the mutant `follower-lease` removes the restriction.

**One RINGING.** Links redirect the frames of a failed router, so the copy only covered the two portals. The callee now repeats RINGING if its own portal does not acknowledge it.
My first version forgot the caller's: `TestAttemptRingsAsSoonAsItsCallerRecovers` has a binding whose first attachment the caller has abandoned. The last
relay now sends a copy through the other portal, which costs one packet and no uplink byte.

**The second refresh.** A woken caller sent it 1.4 s after the tap, so its response could never meet the 2 s. With a push of 0.5 s it always crossed the callee's RINGING, and drew the whole invite
again. If a router fails silently and an awake callee's invite is lost, the ring now comes 1 s later than before.

**Padding.** A resumed registration was as long as a full one, because one group's phones cannot resume after its key rotation. A wake is now padded only if the phone has
seen such a change of any group since its last request. That is the same for the phones of all groups.

## Not built

The gains are estimates, unless they are marked.

| Design | Gain per call | Why not |
| --- | --- | --- |
| A short second reply in place of the change to the fence | 400 of its 604 bytes | It keeps a wait that protects nothing. |
| A lease of a few seconds in the suspension, in place of the detach | 2 packets | The short lease would show the phone for more than 10 s after its call. |
| The second portal only marks the attachment, and sends no copy | 2 packets | A lost welcome of the first portal would cost the ring a round trip, and its crash 650 ms. |
| No second handshake until the first portal fails | 11 packets | It gives up the second path while the ring depends on it. |
| ACK without acknowledgments | 2 packets | At 1% loss, the callee of one call in 50 would connect 1.4 s late. It was [built later](cost-ledger.md#access-packets). |
| The second portal holds its copy for 20 ms, so that the response acknowledges the first | 0.7 packets (measured) | It gives up the earlier of two arrivals, and the simulation's rules cannot attribute a packet that a timer sends. |
| The leader skips a refresh that crosses a released invite | about 180 bytes with varying push delays | It needs a time that is finer than the attempt table's seconds. |
| No way back for ACK, HANGUP and its confirmation | 140 bytes | Three levels would need a second frame format for 2%. |
| ANSWER without the Noise message and the handle | 160 bytes | It needs a ninth body size, and fails if it overtakes the RINGING. |

Half of protocol 3's bytes is out of reach with this design. The 21 frames have about 1,900 bytes of bodies, and the rest is handles, IVs and the two registrations.
