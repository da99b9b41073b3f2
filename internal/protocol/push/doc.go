// Package push defines how a phone's Web Push subscription reaches a push gateway: sealed by the phone,
// stored by its lighthouses, and passed on when an invite arrives. docs/push.md is the overview.
//
// # Sleep and wake
//
// The token is sealed for the gateways and stored with the binding. The phone uploads it once, as two copies of one
// registration that each hold half.
//
// A suspension is one message to any member of the phone's group, which tells the other two. A second one replies with the ID of
// the token that it holds. Nothing is committed, and a call that arrives before the reply abandons the suspension. The
// phone then saves its version, its tenure and that tenure's age, its recent call IDs and its resume handle. If a peer
// has not confirmed the end of a call, the phone first starts a new tenure, so that the peer gets gone.
//
// A member that knows of the suspension holds an invite and requests a push at once. One that has restarted or lost
// its lease since the registration does so too, and also forwards the invite. Any other member forwards the invite,
// and holds it once the caller repeats it after 1.5 s.
//
// The invite waits at all three members, for up to 2 minutes: 8 fragments of an attempt, 16 attempts for a callee and
// 32 MiB in all. When the device registers again, the leader forwards it under the lease and the fence, with the wait
// added to its age. A cancel erases all but the first fragment, which names the caller of the missed call. The caller
// gets no response from a lighthouse.
//
// The push is requested every 150 ms until a gateway reports its result. All members start with the same gateway,
// which merges the requests of one attempt, and they leave a gateway that is silent for 450 ms. A push is sent twice
// if a gateway fails between sending it and replying, or if both it and the lighthouse have restarted since. So it is if
// the group's key changes during the attempt, because the caller then seals another box.
//
// A wake is a handshake with two portals and one resumed registration, in the last region if the source address is the
// same and the search was in the last 6 hours. It continues the tenure only if it replaces exactly the saved version,
// so a record works once however often it is copied. The age rule then counts a lower bound of the time asleep. A
// killed phone has no such record, and starts a new tenure.
//
// # Formats
//
// docs/protocol.md defines the primitives. A number after a name is a size in bytes.
//
//   - sealed token: Encapsulate(gateways' key, "push token") 32, SealStored(p256dh 65, auth 16, length 2, endpoint,
//     zeros); 1,128 bytes
//   - token status: the token's first 4 bytes with the lowest bit set, or zeros; gone 1
//   - attempt ID: the first 16 bytes of SHA-256 of the callee's device ID and the invite's box
//   - request: version 1, Seal(gateway index 1, attempt ID, Unix time 8, sealed token) under a key that lighthouses
//     and gateways share
//   - reply: version 1, Seal(status 1, gateway index 1, attempt ID); 1 pending, 2 accepted, 3 gone, 4 refused, 5
//     failed
//   - push message: mist wake under RFC 8291, 112 bytes, with Urgency: high and TTL: 120
package push
