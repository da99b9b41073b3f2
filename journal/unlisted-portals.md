# Unlisted portals

## Problem

Every member can list all portals, so one member is enough for a censor to block them. A blocked phone then had no way to learn another. Tor answers this with bridges,
of which each user gets a few out of band. Its WebTunnel puts a bridge behind a website, at a secret path, and its bridge line can carry the IP address beside the URL.

Two things differ here. A portal must never be linked to an identity, and the issuer knows identities. And a phone must ring, so it cannot take a minute to find its way.

## Who gets which portals

| option | one leaked link costs | what a link says about its holder |
| --- | --- | --- |
| a random 3 of n portals for each member | many members one portal, and few all | With 100 portals there are 161,700 triples, so a link is nearly unique. The access network sees the triple, and so links a message to an IP address. |
| a keyed hash of the identity, as Tor's distributors hash the requester | the same | The same, and whoever has the key can compute it for every member. |
| fixed, disjoint sets, drawn at random (chosen) | one set's members everything, and the others nothing | Only the set. All its members hold the same bytes. |

These are arguments, and only the last option was built. It also lets the offline authority sign every link in advance, so the issuer needs no key for them and no list of portals.
The price is availability: overlapping triples survive a few leaks better.

An invitation must pair a name with a link while it exists. The trap is that operators keep the output of `invite` in order to cancel codes. A warning would not prevent that, so the
command refuses a disk. I considered unnamed cards that a person mixes by hand. `mist portal-link` can make those, but a new member would then scan twice.

Phones do not fetch replacements through their set. That would be convenient, and would give them to the censor who holds the leaked link.

A seized portal is the exception to "no directory changes". The holders of its link would keep attaching to it, so a revocation puts a hash of its key into the directory.

A relay reports lost portals to the region's others, which tell their phones. I had missed that this lets any member confirm a suspected host by disturbing it. A relay now reports within each set only, and for that learns the sets.

## The link

A signed document of the existing format has the whole key history and a PEM wrapper. A link has only the signer, one endorsement, and the portals. With three portals and an invitation code it has
540 characters, and its QR code 69 modules, or 77 with medium error correction. It is one word of base32, because messengers treat `_`, `*` and `~` as markup and change
the case of a first letter. A length in front makes any following text harmless, so the parser can drop all punctuation first.

The secret path is a hash of the portal's static key, which the phone needs anyway and no other router has. A separate secret would add 26 characters for each portal, and state to the
authority. The portal's request file becomes a secret instead.

A listed portal's TLS certificate is not verified. I first meant to keep that, but any interceptor would then read the secret path.

## The website

| option | result |
| --- | --- |
| nginx in front, as WebTunnel is deployed | Its sockets and buffers keep the traces of calls that the portal erases. It stays possible with `websocket_keeps_traces`. |
| the portal's own fixed 404 | No keep-alive, no 400, no TLS 1.2, and a reset after each response. One probe tells. |
| decrypt a copy of the first record, and hand every other connection to net/http (chosen) | A phone's connection never enters `tls.Conn` after the handshake, and a visitor's is served by unchanged library code. |

The test compares the raw bytes with those of a plain Go file server, and found two differences that I had not expected. The second request of a connection got an empty 200, because `os.File` wraps a
timeout in an error that crypto/tls takes for permanent. And a request without TLS ended in a reset, because the portal had read only 5 bytes of it. Frolov, Wampler and Wustrow
identified probe-resistant proxies by how they close connections ("Detecting Probe-resistant Proxies").

The TCP handshake without timestamps remains a fingerprint. It hides when a phone arrived, so it stays.

## The phone

The core is unchanged. The SDK gives it a directory in which the set replaces the portals of its region, so a move is a roam, and one visit never mixes the two kinds.

An idle phone's keepalive interval grows to 64 s, and giving up a portal takes 7 s more, so the keepalives cannot meet 30 s. Shortening them for all would cost every awake phone five times the packets.
Only a phone with a link therefore probes every 12 s. An observer can see that period, which the threat model states.

My first return to the listed portals forgot the block as soon as one answered a probe. Behind a firewall that passes only probes, the phone then needed 10.9 s to come back, and a sleeping one paid that at its
next wake. Now only a registration ends the block (e1c97d89). The same failed return takes 2.9 s, happens between calls, and delays no wake.

`Options.UnlistedOnly` is off by default, because a phone with one blocked set is then unreachable even where the listed portals work.

## Media

With every listed address blocked, the first version rang and had no media. An unlisted TURN server cannot help, because the peer's filter accepts only relay addresses of the directory, and would see the new one.
A proxy to a listed server has that server's relay address, so the link only needs its URL. I checked nginx with `deploy/unlisted-turn.conf` in front of coturn, with `turnutils_uclient` over TLS.

## Measurements

[docs/unlisted-portals.md](../docs/unlisted-portals.md#measurements) has the figures of `BenchmarkBlock`.

Three runs of 446df3dc with 300 ms, while another load saturated the disk that held the profiles, took 20.7, 22.5 and 23.9 s from the block, 4.3 to 6.8 s from a new link and 2.7 to 6.2 s from a start.
Their WebSocket runs had not finished after 10 minutes, and I stopped them. The published runs with 300 ms kept their files in memory.
