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
2. **No second ring, record or push.** The leader forwards the invite only under its lease, and while the binding has the expected version and device. The commit ends that. Until then the
   callee's leader ignores a second copy. Only a request that never commits, or a group restored from an old disk, can repeat a missed call's report.
3. **No stale ring.** The invite is *provisional*. It creates the record and the push, but the attempt is not live, so no phone is sent it and no claim commits. The caller
   confirms it with an ordinary refresh, whose deadline is real. That refresh arrives about 400 ms later, and the callee's wake 190 ms plus the push's delay later.
4. **A packet that arrives for the first time, but late,** commits only if its phone has not registered since. That is the state after a process is killed just
   behind its request. The callee gets a missed call that its caller did place, and a claim with the dead nonce is reported as unconfirmed.
5. **No trace at a time of the attacker's choice.** A replay that reached the lighthouse would leave the identity in its quota and buffers. An observer of the access link could
   replay an old packet, seize that lighthouse, and so name the owner of an address. The initiation therefore has a timestamp, and the portal forwards
   the frame only within 4 s of it. Within that window the attachment itself refuses a copy, so the portal needs no list of used packets, which would date the wakes.
   After a detach or a restart of the portal a copy passes, at most 8 s after the original, whose trace is still there.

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

## What each change gained

`go test ./internal/lab/scenario -v -run FromTheTap -tap-seeds 8` places 200 calls between sleeping phones in each network, on wide-area links with 1% loss. The region has only three portals, and every call
depends on the crashed routers, so the crashes are far harsher than in `tap-to-ring.toml`. Times are from the tap, less the push's delay. Other changes landed between the rows.

| Change | Median, no fault | Late of 1,600: no fault | Portal | Caller's leader | Callee's leader | One at each level |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 1,666 ms | 31 | 376 | 98 | 156 | 661 |
| The invite travels with the registration, and is forwarded at the commit. | 1,301 ms | 0 | 24 | 9 | 3 | 49 |
| Both travel in the initiation, which names both tokens. | 996 ms | 0 | 5 | 8 | 0 | 8 |
| The same code, with 12 seeds (late of 2,400) | 991 ms | 0 | 5 | 7 | 0 | 13 |
| The three changes below (late of 2,400) | 962 ms | 0 | 1 | 0 | 0 | 1 |

The last three landed together, and each belongs to a class of traced misses.

- **The leader forwards the invite when the request arrives,** not at its commit. That is the whole gain in the median. It also removed the invite from the registry, because
  a provisional invite needs neither the new tenure nor the new route.
- **A spine keeps its acknowledged frames for a lighthouse for 250 ms,** and redirects them if that crashes. A leader that crashed with a caller's uncommitted request had cost
  650 ms. Copying each such request to the followers would have cost two core frames for every call.
- **A retransmitted wake draws its claimed invites again.** A retry of a handshake discards the frames that wait for that attachment. The reply was repeated, but the invite waited for the caller's next refresh, up to 3 s.

## The largest class was the push

With the first packet, three runs of `tap-to-ring.toml` had 64 to 71 late attempts of 31,500 by a script that approximates eligibility, about 99.8%. I had expected crashes and losses. But in about five of six that I listed, a second call to a
sleeping phone came within 3 s of a first whose push was slow, and was merged into that push. The deterministic measurement has one call for each callee, and so could not show it. An attempt of priority now
gets its own first push, as long as that leaves the callee's reserve.

## Relay candidates come first

An application with WebRTC calls `GetICEServers`, gathers candidates and only then dials. On a suspended phone that waited for the wake's commit, which brings a TURN credential, and then for a round trip to check the directory. By
the legs above that is about 520 ms. The profile now keeps the last credential, and the handshake's directory version is the check, so the call returns after about 140 ms and the commit overlaps the gathering. I did not time it.

Returning without a wake would save those 140 ms too, and put the invite into the first packet. But a phone that has slept through the replacement of a seized TURN server would show it its address, and would offer a relay that the callee
refuses. The TURN server now sees the hour of a sleeping caller's previous registration in its credential, as it does for an awake one.

## What remains

- A sleeping caller's call to an awake phone takes about 1,215 ms, because the provisional invite reaches no phone. Delivering it and holding the claim would save about 380 ms. But a caller that never confirms could then make
  the callee repeat its claim for 9.5 s and its GONE for 4 s more, which marks the callee at its portal for longer than privacy rule 2 allows.
- A reserved second attachment, opened only when the first fails, is not built. The derived token would permit it, but the phone would be unreachable from its portal's crash until its next heartbeat, which breaks P1.
