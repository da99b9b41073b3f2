// Package push defines how a phone's Web Push subscription reaches a push gateway: sealed by the phone,
// stored by its lighthouses, and passed on when an invite arrives. docs/push.md is the overview.
//
// # Sleep and wake
//
// The token is sealed for the gateways and stored with the binding. The phone uploads it once, as two copies of one
// registration that each hold half.
//
// A suspension is one message to the leader of the phone's group, which replies with the ID of the token that it holds. A call
// that arrives before the reply abandons the suspension. The phone then saves its version, its tenure and its resume handle.
//
// Only the leader requests pushes. It repeats a request every 150 ms until a gateway reports its result. It moves a request that
// a gateway has not read by its deadline, normally 450 ms, and leaves a gateway that is silent for that long. A gateway merges the
// requests that have one ID, and starts no push whose deadline has passed in its socket.
//
// A wake is a handshake with two portals and one resumed registration, in the last region if the source address is the
// same and the search was in the last 6 hours. It continues the tenure only if it replaces exactly the saved version,
// so a record works once however often it is copied. A
// killed phone has no such record, and starts a new tenure.
//
// # Formats
//
// docs/protocol.md defines the primitives. A number after a name is a size in bytes.
//
//   - sealed token: Encapsulate(gateways' key, "push token") 32, SealStored(p256dh 65, auth 16, length 2, endpoint,
//     zeros); 1,128 bytes
//   - token status: the token's first 4 bytes with the lowest bit set, or zeros; gone 1
//   - attempt ID: 16 random bytes for each push
//   - request: version 1, Seal(gateway index 1, attempt ID, Unix time 8, sealed token) under a key that lighthouses
//     and gateways share. The optional fields are 0x81, echo 4; 0x82, longest wait in milliseconds 4; and 0x83, is retry 4.
//   - reply: version 1, Seal(status 1, gateway index 1, attempt ID); 1 pending, 2 accepted, 3 gone, 4 refused, 5
//     failed. The optional field 0x81 repeats the request's echo.
//   - push message: mist wake under RFC 8291, 112 bytes, with Urgency: high and TTL: 120
package push
