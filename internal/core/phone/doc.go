// Package phone is the protocol core of a phone: attachments, registration and calls. It has no
// sockets, goroutines or clock reads, so the SDK and the simulators run the same code. docs/calls.md
// specifies the state machines of a call.
//
// A driver creates one [Host] per goroutine and any number of phones on it. After each call of a
// [Phone] method it drains [Host.PollEvent], and arranges to call [Phone.Advance] at
// [Phone.GetNextTimer]. The argument now must never decrease, and for HandlePacket it must be read
// after the packet was received.
//
// # Attachments
//
// At a keepalive interval of 25 s, the two portals answer in turn. A portal that leaves a message unanswered is
// probed, and avoided until it answers. The binding's last attachment stays until another one works.
//
// # Registration
//
// A phone has at most one request in progress. Each has its own keys, and its bytes pass only through the attachments
// that it names. A new request starts when:
//
//   - an attachment is established, or the request names only a silent portal;
//   - between half and three quarters of the handle epoch has passed, or a router refuses a handle as stale;
//   - the directory changes a key or moves a slot. The phone then waits for a random time;
//   - the spine group is unreachable or silent. The phone then chooses another, as it does for each visit.
//
// After each BindingRefreshInterval without a request, a phone states its binding in place of one keepalive. That restores
// a lost binding, and writes nothing otherwise. There is no reply unless call records wait, the stored spine handle is stale, or
// the phone is revoked or superseded.
//
// The phone reacts to each reply as follows:
//
//   - committed: The phone sends by the new handles, and at once repeats the message of each call if it could not send
//     before. It still receives by the previous keys.
//   - acknowledged: It erases the previous keys. A device that has taken the identity may claim attempts from then on.
//   - conflict with its own incarnation: It retries with the current version.
//   - conflict with another incarnation: An uncommitted login or logout retries, and anything else is superseded. A
//     takeover retries only against the first tenure that it met.
//   - superseded: Offline. Only Login with takeover displaces another device.
//   - overload: The same request after the router's delay ± 50%.
//   - denied: Offline. Like superseded, it counts only inside the phone-lighthouse layer.
//
// A reply below the highest known version is ignored, and so is a superseded notice whose tenure is not above the
// phone's own. If a request gets only lower versions for ten transmissions, the group has lost data, and the phone
// accepts them.
//
// # Incoming attempts
//
// Package incoming holds one entry for each attempt. An invite passes through invite.go (reassembly), screening.go (the
// decision) and claim.go (the claim and the ring), with paused_claim.go if no grant arrives. A record passes through inbox.go (requests) and report.go.
//
// # The end of a call
//
// A phone keeps up to 64 silent calls. Before it is busy to the peer of one of its calls, it probes that call, so that
// a restarted peer gets through.
//
// The phone's own tenure ends with the reason superseded, denied or power_off. A lighthouse answers with gone only
// within 15 minutes of the peer's last message. An attempt that ends in either way is timed_out with that reason.
// Logout ends each call with the reason logged_out, and an attempt as rejected.
//
// closing.go seals the message that ends a call, outbox.go repeats it until a lighthouse has stored it, and saved_ends.go passes it
// to the next process. A CANCEL before any response is routed like the invite.
//
// # Retransmission
//
// Package timing has the schedules: InviteSchedule, InCallSchedule, RoamSchedule, RegistrationSchedule and
// FenceSchedule. Their intervals are doubled while a portal advises throttling. Between the ages of 0.65 and 2 s, a
// caller on a short path sends each one-fragment invite twice. On a long one, a portal that answers neither the first
// transmission nor a keepalive is left at the first timeout. With an access round trip over 1 s, invites get 3 s more lifetime.
//
// # Fragments
//
// A description travels in up to 20 fragments. At first 8 are in flight, or 4 on a link below 16 kbit/s, and then 3 to
// 8, by the pace of FRAGMENT_ACK. A fragment is repeated when a later one has arrived without it. A timeout sends one
// frame: the first missing fragment, or a header whose index equals its count, which asks for a report. An invite of
// up to four fragments instead repeats all missing ones, once.
//
// # Leases
//
// A phone asks its portals for a lease of the time to its next keepalive, plus 35 s, plus a uniform draw below each of
// the intervals 25, 40 and 64 s other than its own. Its keepalives start at a random phase, so a new attachment looks like an old one.
// Until a portal has confirmed the first lease, each packet carries one, and proof.go sends a keepalive if none has been confirmed after 4 s.
// A lease that needs no reply waits for another packet, for at most 7 s after a call's message.
package phone
