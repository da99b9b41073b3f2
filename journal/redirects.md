# Replacing a portal without a registration

## Problem

When a portal stopped, exactly its phones registered, and a lighthouse's log [showed them](bugs/portal-loss-shows-in-log.md) for a minute. With 25 portals and 5% roams a minute, 51% of that minute's
registrations were theirs, against a base rate of 8%. Spreading and cover only lower that share. It vanishes only if the binding does not change, and P1 still needs a second portal within 75 s. Something below the lighthouses must then know where
the phone has gone.

## Options

Only the last was built. The figures of the others are estimates.

| Where that knowledge is | Verdict |
| --- | --- |
| Nowhere: the relay sends to all portals if the named ones are gone. | After a rolling restart that is every frame to an awake phone, at 25 times the cost of its last hop, for up to 18 hours. Any portal would also see the calls of the whole region. |
| In a hash that names the successor. | Phone and relay must agree on the list of portals, and on which of them run. They do not under a block, with unlisted portals, or after a paused portal returns. |
| At the new portal, which announces its successors to the relays. | The mark dates the attachment's arrival. After a rolling restart, only phones that have woken or roamed since would lack it, which finds a callee. |
| At all portals, which announce every attachment. | It has no mark and no limit. But each relay holds a table of all its region's attachments, which must not show their order, and every wake pays for it on a day without faults. |
| At the relays, for both tokens. | A phone is unreachable until its next refresh if the relays restart together, which is what follows a rolling restart of the portals. |
| At the relays, for one token. The other returns to its restarted portal. | Chosen. The relays' table then only adds redundancy. |

## Details that the design needed

- **The successor keeps the delivery ID.** With a new one, a binding that a refresh restores after a loss of data would name a token that the phone does not redirect.
- **The phone proves that the ID is its own.** The first version let any initiation state an ID. A reviewer (a model) showed that an outsider with an old dump of a portal could then attach with each ID in it, call an identity, and see which attachment got the
  invite. That broke P4 (`TestDeliveryIDFromADumpAttractsNoInvite`). Every ID is now the hash of a secret that only the phone keeps. Whoever has run a portal, or has its key and a recording of the handshake, still knows that secret for the rest of the visit.
- **A spine answers the request.** The new portal must learn that the attachment is a member's, or outsiders could evict it and a dump would show it. A reply from a lighthouse would leave its own trace there. The uplink handle is proof enough, and
  the spine reaches all three relays, so no crash of one loses a confirmed redirect.
- **A starting relay copies its siblings' tables.** Without that, a rolling restart of the relays left a phone with one portal for up to 8 minutes, and with none while it waited for that portal's restart. If all relays restart at once and that portal then
  crashes, a call rang after 22 s.
- **A relay also copies them on each new link, and tells its siblings of each new redirect.** The first version copied only at a start. A relay that was paused with the portal missed the redirect, and later sent first transmissions to the resumed portal.
  It also drew a tag for each binding, so the relays refused the redirect of a phone that had registered since its previous one. In a simulated region of three portals, with a portal and a relay failing every 40 s, the two cost 6 of 2,400 rings, where registrations had lost none.
- **A phone on a thin link registers after a silence that no portal reports.** A caller can cause that silence, and the only entry in a quiet relay would then name the callee's portal.

- **A token that was never attached has a successor too.** A wake that drew a dead portal [registered twice](bugs/wake-at-lost-portal-shows-region.md). A redirect after any failed handshake would have given a quiet relay
  the callee's portal after one lost packet, so the phone first retries a portal that nobody reports. With the roam's backoff that left it on one portal for 7 s, and the retries now come every 800 ms.

## Cost

A relay looks up each downward frame's delivery IDs, in tables that are empty until a portal fails. A phone with a redirect repeats it every 7 minutes until its next registration. A replacement needs no public-key operation above the portal, no commit and no fence.

A seized portal knows its phones' other tokens, and with a membership it can now redirect them. First transmissions are then lost, and retransmissions still reach the named portal. It cannot replace a phone's own redirect, which needs the tag
of the first request. A member can fill a relay's table, and other phones then register as before.

## What remains

A phone registers if both named portals stay down, or if it loses both attachments together. The promises cover one failure at each level. The fourth option would remove the first case.
