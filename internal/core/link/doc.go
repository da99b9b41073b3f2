// Package link is the protocol between neighboring routers: encryption, framing, deadlines, class
// queues, loss repair, congestion control, status advertisement, health and the selection of a group's
// member.
//
// On each link, a frame passes a scheduler, the transmitter and recovery at the sender, and then an
// acknowledger, an assembler and the inbox at the receiver.
//
// A [Mesh] implements node.Network over datagrams. It has no sockets or goroutines. A driver runs the
// handshakes, reports links with Connect, Disconnect and Receive, and calls Step after any of those,
// after any direct call of the core, and at the time that Step last returned.
//
// # Packets
//
// Every 3 s the dialer starts a new epoch with a probe. Both ends advance their keys, restart their packet numbers and
// reset the estimators of an idle link.
//
// A packet has at most 1,232 bytes: the receiver's link index (2), an epoch (1) and a counter (3), and then,
// encrypted, a header, optional fields, frames and zeros. Epoch and counter are the packet number, which ends the
// nonce. The header starts with flags:
//
//   - 1, 2, 4: Ready; leader; probe (acknowledge at once).
//   - 8: Repair: the number under which the packet was first sent (4).
//   - 16: The clock, which is sent in probes and every 0.5 s. Its fields are below.
//   - 32: Delays at the sender, in 0.1 ms (2 each): of input for its CPU, of output for this link, and from its
//     stalls.
//   - 64: Acknowledgment: range count less one (2 bits), hold in 0.1 ms (14 bits), and per range its last number (4)
//     and length less one (2).
//   - 128: Frames follow: a lower bound on the receiver's clock, in ms (4). Their lifetimes count from it.
//
// The clock's fields are the sender's time and the last time that it received (8 each, in ns), the µs since that
// arrival (4), a portal's boot ID (4), the oldest, active and newest key generation (3), and whether the receiver has
// missed a key rotation (1).
//
// A frame is the bits 01, flags for first and last fragment, class (2 bits), length (12), lifetime in ms (14) and a
// payload. Signaling that does not fit ends one packet and starts the next. Control frames have up to 1 MiB and stay
// in order: each fragment has a sequence number (4) before its payload.
//
// # Rate limits
//
// A congested link removes its rate limit in two cases, in which the limit has not helped:
//
//   - The round trip has stayed higher but steady for 5.4 s, which means that the route has become longer.
//   - Heavy loss continues at the lower rate. The link then tolerates that loss. This happens at most once in 30 s.
//
// # Stopped clocks
//
// docs/links.md describes the quarantine of a link that shows a stop. A reboot also changes a clock. To tell it from a stop,
// the handshake carries a hash of each machine's boot ID and time namespace offsets, in the optional field 0x80 of 4 bytes.
// If a neighbor cannot read its boot ID, and returns on a machine with a longer uptime, that is mistaken for a stop.
//
// The clocks cannot be compared for the first link to a neighbor, after that neighbor's reboot, or after a gap of two
// minutes. The router is then cautious:
//
//   - It quarantines the link if another link shows a stop, or while a link that ended in the last 10 s has not returned.
//   - A spine or relay quarantines a link to the same or a lower level until 10 s after the previous link ended.
//   - For those 10 s, a lighthouse or spine does not pass a detour or a redirected frame from an older link to a newer one.
//
// Neighbors can also stop together, so that the link between them shows nothing. These rules spread the evidence of a stop
// to them:
//
//   - A spine closes its links to the lighthouses when it starts, and when it regains its first link to a relay. That voids
//     the lighthouses' leases.
//   - For 10 s after any link has shown a stop, a lighthouse redirects no frame that came over an older link. It also sends
//     a stored invite or a grant only over a link that was already up when the caller's message arrived.
//   - Spines report their own stops to the lighthouses, relays report theirs to their portals, and spines and relays report
//     them to each other. They also forward a stop on which two spines, or the relays of two regions, agree. A router
//     reports a forwarded stop at most once in 10 minutes, and likewise a stop that only one neighbor shows.
//   - After its own stop, a portal accepts a phone's invites only once that phone has read the portal's clock again.
//
// # Routes
//
// docs/architecture.md describes the choice of a next hop. Replication takes no detours. When a link fails, its undelivered
// frames take another route. So do the frames of the last 250 ms toward an uplink, because the routers at both of its ends
// may have crashed together. A phone's retransmission, and the reply to it, choose their route anew at every hop.
//
// A relay avoids a spine that reaches fewer lighthouse groups than its siblings do. If a region's relays are split into two
// parts that each reach only some portals, a spine sends each frame to both parts.
package link
