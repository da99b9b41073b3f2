// Package enrollment defines how a phone obtains a membership certificate from the online issuer, through
// the global lighthouse group of its slot, whatever its home. docs/membership.md is the overview.
//
// # Formats
//
// docs/protocol.md defines the primitives. A number after a name is a size in bytes.
//
//   - code: base32 of secret 14, tag 4, the offered home 2 if there is one, checksum 2. Its ID derives from the secret, and the
//     tag from the ID and the channel key.
//   - request, 316 bytes: 0, identity 32, chosen home 2, ID 16, tag 4, the secret sealed to the issuer for that identity and
//     home 58; or 1, certificate. Then zeros, signature 64.
//   - reply: granted 1, certificate or zeros. A code is spent in its group's log and on disk first, and
//     its identity may ask again.
//   - datagram: version 1, Seal(return handle 116, unsigned request or reply) under the channel key of lighthouses and
//     issuer
//   - poll, from a leader: 0x11, Seal(one bit for each slot that its group serves)
//   - code rows: 0x10, Seal(up to 25 of key 16, holder 16, tag 8, expiry day 4). The issuer proposes them, and the leader
//     returns the committed row of each key. Both messages use keys that derive from the channel key.
//   - ping: 0x80, Seal(nonce 8, Unix time 8) under a key that derives from the channel key. The issuer and the push
//     gateways echo the nonce.
//   - revocation list: Seal(version 1, count 4, sorted entries of hash 14 and last day 2, zeros to a multiple of 4,096
//     entries, optional fields) under a key in lighthouses' views
package enrollment
