# Validating the entries of a half-full table leaks, and was removed

This design was built in f04471e0, stopped the flood, and was reverted. [The last section](#why-it-was-removed) gives the reasons.

## Problem

A portal protected an attachment for good once any frame had the flag *registered*, and a relay stored every redirect that a spine granted. A spine grants by the uplink handle alone, and a refusal also has that flag.
One member could therefore [fill both tables](bugs/member-fills-portal.md), also after its revocation. Neither router may learn whose entries they are.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Two entries for each uplink handle. | A member gets 8 handles a second, which are valid for up to two epochs. It fills a table in hours, and a revocation does not void them. |
| A pseudonym or a class of the member in the handle. | A spine or a portal could link a phone's visits. |
| A full portal evicts from the network with the most attachments. | A phone's address follows its newest packet, so a sender of forged addresses would evict the phones behind a large NAT. |
| Every binding refresh gets a reply, which renews the mark. | A round would take 15 minutes, in which a flood refills the table. A portal would also see on every day which phones' group is down. |
| The lighthouse counts each member's grants. | The count would show a dump who has replaced a portal. |
| From half of a table on, the router requires a validation. | Built. No router keeps a count, and nothing changes without a flood. |

## Details that the design needed

- **The lighthouse replies by the stored route, and the relay compares the delivery IDs.** A reply by the request's own route would let one binding validate any number of attachments. Now a member gains two entries with each registration,
  which its quota bounds at about 500 in a portal's round, and 20,000 at a relay.
- **The phone seals the redirect's tag for its spine.** A portal sees that tag, so no lighthouse may.
- **A relay also refuses to prolong a redirect.** A member could otherwise collect validated entries for hours.
- **A portal flags an attachment at its first request.** If it flagged all at once, those without a flag would be the new ones until the pass had reached them.
- **A round ends while a lighthouse group is down.** The flags of that group's phones would otherwise stay, and show them.

## Cost

Without a flood there is none. During one, each phone of the portal sends one refresh every 35 s. A phone loses the attachment if it answers none of four requests in 28 s, and replaces it like any lost portal.
That includes every phone of release 8bd45e4d, which also registers in place of a redirect while a relay's table is half full. If it loses both portals, it registers.
A phone whose group has just changed its key or moved its slot cannot be validated until it has registered again, so a dump during that round shows it.

A running lighthouse sees who requests a validation, and so who uses a portal or a region that is being flooded. A dump shows that only for the replies that no spine has acknowledged yet.

## What it left open

A member can still occupy half of each table, and a portal's whole table while a lighthouse group is down. It can fill a portal for up to one round if it completes over 10,000 handshakes a second.

## Why it was removed

An independent tester of the fix (a model) showed three leaks on unchanged processes, each of which broke a promise that had held.

- In a cut, a portal's dump had the flag for 8 of 8 global members and for none of the home's, so it showed each phone's home beside its address.
- For 10 minutes after a move of slots, it had the flag for exactly the moved phones.
- Honest load reached the threshold. Restarting two portals with 150,000 awake phones sent about 32,000 validations to the lighthouses.

Each could be patched, but one member can start a round at will, with as many WebSockets as a portal takes. A seized lighthouse that keeps running then learns who uses that portal.
That trades a leak for availability, so the flood is an open bug again. A next design must let a portal bound one member's entries without any message to a lighthouse, for example by anonymous tokens that a member gets in limited number and spends once.

## A portal cannot make room alone

These options ask no other router. Each was analysed, and none was built.

| Option | Why it fails |
| --- | --- |
| An attachment expires without a new registration. | Its age shows when it arrived, and so dates a wake. An idle phone's refresh draws no reply, so the portal would evict every idle phone. |
| The portal clears all marks at once in each epoch. | That needs no age, but a flood renews a mark like an honest phone, by the member pass or by any reply. Without the pass, a cut would evict the phones of other homes. |
| A full portal evicts a random attachment. | It stores nothing, and always has room. A flood of 10,000 handshakes a second then evicts each honest phone about every 100 s, which breaks P5. |
| A full portal evicts duplicates of one address and port. | Sixteen IPv4 addresses, or one IPv6 network, have a port for each entry. |
| Each attachment costs a proof of work in each lease. | A handset pays more for it than a server, and a full table needs only 6,400 leases a second. |

A portal may hold nothing that tells members apart, so one member with many attachments looks like many members with one each. Any rule of its own that evicts the first also evicts the second.
