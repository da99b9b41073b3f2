# The registration and the invite in a wake's first packet

## Problem

A call between sleeping phones took two wakes in turn, each a handshake and then a registration. The median ringback came 1,720 ms after the tap, less the
push's delay. That left less than 300 ms for a lost packet, so 3.6% of calls were late without a fault, and 15% in the window of a crash.

## Options

| Option | Verdict |
| --- | --- |
| An invite without handles, in a frame of its own after the handshake | Not built. It needs a second envelope with an X25519 operation at the spine, and a killed caller does not know its next tenure. |
| The first packet holds only the callee's box, and causes a push | Not built. A caller that leaves then wakes the callee without a record, which breaks `lost-call`. |
| Several packets of early data, as in QUIC | Not built. They overtake the initiation under jitter, so a portal would buffer unauthenticated packets. |
| **One frame: the resumed registration, with the first fragment in place of its padding** | Chosen. Chromium's offer with video fits. A longer description gets a first fragment of 704 bytes. |
| The request in both initiations | It would save about 200 ms after a lost packet, for 500 to 1,000 more uplink bytes at every wake. Only retries do it. |
| A saved sample of the portal's clock, for a real deadline | It needs the same portal, which links two visits, and a phone's clock does not outlast a reboot. |

## Why a replayed or delayed packet is harmless

The first packet has no deadline in the portal's clock. Anyone who records it can send it again, and the network can deliver it at any time. The
first four arguments use no wall clock.

1. **No superseded location.** The request is a compare-and-swap on the saved version. After any later registration, logout or takeover it is refused. While it
   is the current request it is a retransmission, which keeps the stored route. A takeover, whose deadline a logout relies on, never travels this way.
2. **No second ring, record or push.** The leader forwards the invite only with the first result of a request that has written a new version, which
   a request does once. After a loss of the group's data it could do so again, so a restored binding forwards nothing.
3. **No stale ring.** The invite is *provisional*. It creates the record and the push, but the attempt is not live, so no phone is sent it and no claim commits. The caller
   confirms it with an ordinary refresh, whose deadline is real. That refresh arrives 370 ms later, and the callee's wake 190 ms plus the push's delay later.
4. **A packet that arrives for the first time, but late,** commits only if its phone has not registered since. That is the state after a process is killed just
   behind its request. The callee gets a missed call that its caller did place, and a claim with the dead nonce is reported as unconfirmed.
5. **No trace at a time of the attacker's choice.** A replay that reached the lighthouse would leave the identity in its quota and buffers. An observer of the access link could
   replay an old packet, seize that lighthouse, and so name the owner of an address. The initiation therefore has a timestamp, and the portal forwards
   the frame only within 4 s of it. Within that window the attachment itself refuses a copy, so the portal needs no list of used packets, which would date the wakes.

A timestamp would show a wrong clock's offset, which links visits. It is rounded to 2 s, and a phone sends one only if its clock agreed with its last
portal's. Adopting the portal's offset would keep wrong clocks on the fast path, but a seized portal could then mark a phone with a unique one.

## Forward secrecy

The portal's static key opens a recorded first packet. It shows the spine group, the other portal's token, a lease and the sealed spine envelope. The recording itself
already shows the address, the time, the attachment IDs at both portals and the priority, so the key dates nothing new, and privacy rule 2 holds for one seized router. A portal's memory keeps no copy.
The loss is against collusion: with the recording, the keys of the portal, the spine group and the lighthouse group name the identity afterward, until one of them is replaced. Before, those
routers had to collude while the binding lasted. The threat model says so.

## Tokens that the phone derives

The request must name both attachments before either portal has answered. The delivery ID is a hash of a seed in the initiation, so a phone cannot choose one, and the
other token has no boot ID. A stale initiation gets a random delivery ID, or a replay could reopen a killed phone's attachment and watch its calls. A handshake that times out is
repeated once with the same portal and seed, so a lost packet costs no second registration. That replaced the wait for the second handshake in [wake-failover.md](wake-failover.md).
