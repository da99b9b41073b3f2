# How a router proves who it is, and how a change reaches it

## Problem

Volunteers must revoke, replace and renew routers while calls continue, from an authority that is offline. Two
constraints shaped everything. A lighthouse may hold no trace of a portal or relay, which rules out a network-wide
revocation list. And a replaced lighthouse should keep its Raft ID, so that replacement is the rejoin with an empty
disk that the registry needs anyway, and not a membership change. These options were compared on paper, not built.

## Revocation

| Option | Verdict |
| --- | --- |
| A CRL for the whole network | A lighthouse would hold portals' serial numbers, and learn when each was seized. |
| Revoke by removing the router's ID | A replacement needs a new ID, and so a Raft configuration change. |
| Short-lived certificates | Needs an online authority. |
| **The signed view pins each neighbor's key** | 32 bytes for each neighbor. Revoking is omitting the key. A reload closes exactly the links whose key is gone. |

With pins, X.509 adds only the validity period. Expiry refuses new handshakes and leaves established links alone. That
is why a certificate can expire in the test of an authority rotation and no call is lost.

## Installing a bundle

The first plan had the operator overwrite the bundle and send SIGHUP. It fails in two ways. The router also rewrites
that file to erase retired keys, so its write can race with the operator's copy and undo it. And a refused reload leaves
the bad or older file on disk, where the next restart finds it. So the operator writes `update.bundle`, and only the
router writes `router.bundle`. Rollback protection then needs no state in the data directory, and survives a wiped disk.

Encrypting each bundle to its router's key would let it travel over any channel. It was rejected: a recorded bundle and
a later seizure of that key would give back every erased epoch.

## Erasing keys by a clock that may be wrong

The handle key chain is a one-way ratchet, driven by the wall clock. The first version ratcheted as soon as the clock
passed an epoch. Working through a boot with a wrong clock showed that a machine that boots a few days ahead would erase the keys its
group still uses, for good, seconds before NTP corrects it. A router now erases only as far as two readings agree that
are an hour apart on the monotonic clock, which delays erasure by one to two hours of a 24-hour epoch. The authority has
the same rule between two signings.

## Authority rotation

| Option | A phone that was off for two rotations |
| --- | --- |
| Sign each document with every key that there has been | Works, but no old private key can ever be destroyed. |
| Fetch each intermediate version, as TUF does | Works, but portals must keep and serve old directories. |
| **Each document carries the history of keys, each signed by the one before** | Works from one document, at about 100 bytes and one verification for each rotation. |

A retired key cannot fool a phone that has moved on, because verification must reach a key that the phone trusts now. A
phone that never saw the rotation can be fooled by the old key, under every option.

## Sizes and mistakes

CBOR with integer keys lets an old phone skip a new field. The slot map is run-length encoded: 100 bytes for 25 groups,
in place of about 4 KiB. The directory of the full topology is 72,055 bytes with a WebSocket URL for each of 1,000
portals, and the bootstrap file is 1,161. Three million phones fetching it is over 200 GB, so the directory keeps its
version unless its contents change; renewing certificates costs phones nothing.

Tests caught two wrong assumptions about libraries. `renameio.WriteFile` keeps an existing file's mode even when told a
static one, so a rewritten secret could stay world-readable. `go-toml` decodes `level = 3` into the enumeration without
calling its text parser, which made a spine.
