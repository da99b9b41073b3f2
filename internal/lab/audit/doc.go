// Package audit checks promise P4 on running routers. It reads their memory, disks, logs and metrics,
// as whoever seizes one would, and searches each for what its level must never hold.
// docs/audit.md states what each level may hold, and the limits of the audit.
//
// # What is searched for
//
//   - identities: the first 12 bytes of the Ed25519 key, its X25519 form and its SHA-256 hash; for 1,024 identities,
//     any 8 bytes
//   - display names: text
//   - phone addresses: both byte orders, IPv4-mapped, netip.Addr, sockaddr_in and text
//   - session descriptions: text, in pieces of 48 bytes, also inside a compressed description
//   - push tokens: the same, also for 32 phones that the audit suspends; the gateways' seed
//   - portals: names, addresses, public keys, and the tokens in the relays' handles
//   - other unlisted portals: the public key, the secret path and the URL, which only that portal may hold
//   - regions: names, and the names and addresses of relays
//   - lighthouses: the names of groups, and the names and addresses of members
//   - group keys: the HPKE seed, the key chain and the handle keys
//
// The audit also searches what it decodes from hex, base32, base64, decimal lists and escaped strings, and what the
// router's keys open. Another level's handle that opens is a finding.
//
// Four bytes can match an IPv4 address by chance, so the unused addresses of the phones' /16 prefixes serve as decoys.
// A binary form is a finding only if chance would let phones outnumber decoys that much with a probability below
// 10⁻¹⁰, or 10⁻⁴ for departed phones. Four random byte strings that a portal shares with a lighthouse are a finding
// too, if each has 24 bytes or lies within 128 bytes of a phone's address.
//
// # Call records
//
// Unless --calls=false is given, the audit then calls 8 phones of its own that are logged out, and 8 that ring and acknowledge
// nothing. It cancels the calls, waits 12 s, and finds their records in the lighthouses' memory and files:
//
//   - contents of call records: The caller's identity, a handle of a lighthouse, either party's route, or a time of the calls in seconds or
//     finer, at one offset from the call ID or the invite's end in five records. A time in nanoseconds, or any time in memory, which periodic
//     work leaves everywhere in the heap, must be there in all records that have rung, or in all others.
//   - acknowledged call records: Any 31 bytes of an invite's first fragment, or a callee's handle for its caller, once a
//     checkpoint and then a garbage collection are due after the acknowledgment. This search is the audit's last.
//
// # Calls and wakes
//
// Next it places 16 calls among 80 phones of its own, over UDP and WebSocket.
// The 48 idle phones are controls. It dumps the routers before the calls and 10 s after them:
//
//   - frames of calls: Any 15 bytes of a packet, of a layer inside it, or of its TLS record.
//   - stale copies: A new copy of a caller's or callee's key, token, handle, attachment ID or address, also inside a
//     handle.
//   - times of calls: A 64-bit time of the calls within 252 bytes of such a copy, or in the record of every callee and
//     of no control.
//   - state of callees: A byte of the portals' records that sets every callee apart from every control, such as a flag
//     or a counter.
//   - round trips: In a lighthouse, two times beside a caller's key or handle that reveal the delay which the audit
//     gave that caller.
//
// It then calls 144 suspended phones, between anonymous attachments of its own, and dumps two portals 10 s later.
// Without a push gateway, those phones log in instead. The finding order of arrivals is any field, location, token,
// descriptor or inode that tells them from 144 awake phones, and the first packet of a wake, which has a timestamp.
//
// With --redirects each phone replaces a portal before those 16 calls, and no other check follows. The relays' redirects are then compared like
// the portals' records, and any 16-byte secret of a delivery ID in a router is a finding of delivery secrets.
//
// # Silent parties and registrations
//
// Finally, 96 more phones register again, by a roam and without one, if the network has several spine groups. A byte beside
// their identities that only roams change is a finding of portals in a lighthouse, since it shows who has replaced one.
//
// Sixteen of them then hang up on callers that have gone silent, and 16 are called in an outage. From 10 to 16 s later the
// audit samples the portals' memory and TCP sockets. The finding state of callees is a further copy of a token, or a socket
// with a frame's bytes, for most of those callees on one transport and for few controls.
//
// Last, it searches the lighthouses for the free slots of Go maps. Two identities or 16 row indexes among their keys are a
// finding of portals, since they list the phones of a burst of registrations. Any integer below 2²⁴ counts as a row
// index, if its value has 16 to 120 bytes.
//
// # Wakes on slow and cellular links
//
// Unless --wakes=false is given, the audit logs in groups of 64 phones over UDP. Five groups have the linkConditions in wakeConditions. If the network
// has an issuer, a sixth runs the SDK, and its callees start with a membership that is due for renewal. A random half of each group sleeps, is called, and
// stays awake. Later all sleep, and that half is called and sleeps again. Ten seconds after each round, the audit dumps up to six portals.
//
// It compares the callees with the other half, in each group and in all together, on the number of copies of their addresses, keys, tokens and attachment
// IDs, and on every byte within 252 of a copy. A value, or a bound on a value, that divides them beyond wakeSignificance is a finding of state of callees.
//
// # Homes
//
// If a region has a home, the audit places 72 calls there: a third each from regional to global members, from global to regional
// ones, and between global ones. The callees ring and acknowledge nothing, and the callers cancel. These are findings 12 s later:
//
//   - A lighthouse holds the identity of a member of another home.
//   - In a global member's own group, a byte within 252 of its identity or its call ID shows whether the other party is regional.
//   - In a portal, a byte within 252 of a phone's key, token, attachment ID or address shows whether that phone is regional.
//
// A byte shows that if chance would divide its values so unevenly with a probability below 10⁻¹⁰.
//
// A search that does not find its secrets where they belong is also a finding.
package audit
