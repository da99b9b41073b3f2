# When a phone may use an older directory

## Problem

The two sides of a cut activate an update separately. A phone that has the core's newer directory, or a bootstrap file from the core, needs the older directory of its own side.
A seized region looks the same to the phone: all its portals serve an older directory. Only the authority knows the difference.

## Options

| Option | Result |
| --- | --- |
| Return to an older directory until the next registration, if both portals serve it. | Built and undone. Revoked routers that kept running led three kinds of phones back to a seized home. |
| Keep a home's keys until that home has confirmed the update. | Not built. The authority is offline, and one signed directory serves everybody, so a cut would also delay the replacement of blocked portals elsewhere. |
| Sign each home's part separately. | Not built. It changes the format for every phone, and a new member would still need a rule for the age of that part. |
| The first option, with one version of the last revocation. | Safe, but each lost router is replaced through a revocation. Among 1,200 routers, one of those during a cut of 30 days would bring the lockout back. |
| **The first option, with revocations by scope: portals by key, one version for each home, and one for all members.** | Chosen. |

## Why it is safe

The phone merges the revocations of its directory and of all its bootstrap files, and stores those of a directory from which it has returned. So no later input removes one. The file of a [lost publication](bugs/lost-publication-locked-its-holder-out.md) is the one exception: its versions are lowered to the first after the recovery.
It verifies an older directory with the authorities that it trusts now.

Whatever the authority cannot attribute counts for all members: a revoked router that has left the topology, an overflow of the list of portals, the history before the first publication of this release,
and the versions for which a recovery has no directory. Keys that are replaced because of a wrong clock count as revoked too. A directory without the field permits no return. In a staged rotation the seized key stays active after the revocation, so its replacement counts again.

A portal link has no revocations, so it keeps its period of 24 hours.

## What remains

Two seized portals that are not revoked yet can return a phone to routinely replaced keys between its download and its registration. They could have withheld the directory anyway.
A new regional member accepts a directory whose keys were routinely replaced up to 31 days before its file was signed.
A portal that release 8bd45e4d revoked is not named, so a phone without the directory key still probes it if its only file lists it.
