# A directory for members only, and its difference

## Problem

Four faults had one subject. A client with a cancelled code downloaded every portal's address. Outsiders' attachments counted as registered while a lighthouse group was down.
A new bootstrap file often did not list the portal that replaced blocked ones. And each change of one portal sent every phone the whole directory, 72 KB on the topology `full`.

## Who may read the portals

| Option | Result |
| --- | --- |
| The portal serves the directory to registered attachments. | The obvious design, and not built. That flag is also set on refusals for overload and outages, because it must not depend on the group, and anybody can cause an overload. A cancelled code passes the lighthouse's check, and gets the flag with its fifth request. A revoked member keeps its attachment with keepalives, and reads every later version. |
| A second flag, set only by a commit | The portal would retain which phones belong to a group that is down. The revoked member still keeps it. |
| A token with an expiry, checked by the portal | A revoked member reads for up to 18 more hours, and the token's age dates the last registration. |
| **The authority encrypts the portals, and lighthouses give the key to members.** | Chosen. The portal's code did not change, so it learns nothing new, and a seized portal no longer has the others' addresses. |

Each version needs a new key, or a former member would read it. Lighthouses install an update before portals serve it, so a key must also open earlier versions: the keys form a reverse hash chain.
Its seed derives from the authority's private key and its index is the topology version. A counter in the authority's state would go back with a restored backup, and a former member's key would then open new portals.

Each portal is encrypted by itself, deterministically, so an unchanged one keeps its bytes and the difference needs no key. The public key stays in cleartext. In my first version it did not, and a phone that lacked the new key
could not tell a portal that had moved from one whose key was revoked.

**Cost.** A registration's reply has 16 more bytes (298 to 314). The whole directory has 88 KB in place of 72, mostly for an IV in each record. A publication that adds or changes a portal makes every awake phone register once,
within 10 minutes unless a region depends on it. A separate request for the key would save the commit and the 16 bytes, but each wake after a publication would then need a second exchange, which a brief wake may not finish.

## Outsiders

A spine must answer for a failed group exactly as the group would answer a member. It now checks a secret that all members share, in 8 more bytes of a registration (468 to 476). That was [rejected earlier](bugs/denial-of-service.md#the-portal)
because the secret had to come with the certificate, and existing certificates lack it. It now comes in the encrypted directory.

That left a first login, which has no pass. If its own group were down, it would wait on unregistered attachments, and a dump of the portal would show its group. So the first request goes to a random group, and asks only for the key.
It solved a second problem too: a phone that has chosen a region beyond its bootstrap file would otherwise have registered in another region first, and waited for a fence of 5 s when it moved.

The random group sees one identity that is not its own, once for each installation, and no location. It checks the revocation list, but has no committed row for that member. A group whose leader lacks the newest list can therefore give a revoked member the key.

A former member keeps the pass until the authority's key is replaced. A pass for each version would have marked the phones that slept through a publication and then met an outage.

**A mistake.** I first passed the spine's verdict in the highest bit of the upward flags. That bit marks an optional field, so lighthouses dropped every registration without a pass. All existing scenarios passed, because their phones have one.

## The difference

| Option | Result |
| --- | --- |
| The phone states its version, and the portal picks a difference. | The smallest transfer, but the version dates the phone's last wake, and links two visits. |
| A chain of differences | The number that a phone fetches does the same. |
| A base and one growing difference | Every phone fetches the whole directory at each new base. |
| **Records in the order of their last change, and one prefix for all** | Chosen. It needs no history at the authority beyond the previous directory, and no state at the portal. |

The phone does not even know whether the prefix will suffice: it completes it from its own records, and fetches the rest if the signed hash does not match.

Bytes of the directory's packets on one phone's access link, in both directions, in the deterministic simulation of `full`:

| The phone has missed | Before (a1934f90) | After |
| --- | --- | --- |
| one change | 110,568 | 2,168 |
| 12 | 110,568 | 2,168 |
| 32 | 110,568 | 6,504 |

The simulation's portals have no WebSocket URL, so a real record has about 20 more bytes. The old size does not depend on the changes, so I measured it once.

My first rule filled the prefix with any versions that fitted. In a network of 100 portals the first version fitted too, so one change cost 15,176 bytes in place of 2,168. Whoever lacks the oldest records needs all, so the prefix now omits them.

What remains visible is whether a phone fetches nothing, the prefix or everything. Hiding the first would cost every wake 2 KB.

## Bootstrap files

The file listed the first and the last portal of four fixed regions. It now follows the records' versions, so it also has the portals that changed last, in any region and at any position in the topology file.

A file that was newer than the cached directory used to replace it. That stranded a working phone if the file's portals were blocked, and cost a whole download. The two are now merged. With many blocked portals in a region, the search
finds the new one, but a random handshake mostly draws a blocked one. The phone therefore starts with the portal that has answered its probe.
