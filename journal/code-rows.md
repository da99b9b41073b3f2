# Spent codes are rows in the lighthouses' logs

## Problem

Single use of an invitation code rested on one bbolt file. To detect a restored disk, the issuer ran a quorum protocol of its own over the
lighthouses' pings. Every redemption took at least 8 s, a restarted issuer stopped redeeming while one of two groups was down, `cancel`
succeeded without any copy, and a stale page of the file made a code valid again.

## Options

| Option | Result |
| --- | --- |
| Keep the checkpoints, and send them at once | It removes the wait, but only detects a restore and stops. The quorum's special cases remain. |
| The phone's lighthouse commits before it asks the issuer | A lighthouse cannot check the secret, so a visible ticket would use up a code. It also knows no expiry, and `cancel` needs a second path. |
| The issuer's row travels through the phone's lighthouse to the owner | It needs a new referral between groups, and `cancel` still needs a way to reach a lighthouse. |
| **Leaders poll the issuer with their slots** | One exchange serves redemptions and cancellations. It costs 2 datagrams per second and group, of at most about 530 bytes. |

In the registry, a new section of the log would have needed its own snapshot chunks, checkpoint records and move rounds. A row of the existing table with a
reserved suffix needs none, because a row that never changes satisfies "the higher version wins". It costs the size of a binding for 44 bytes of content.

The issuer spends a code in its own file only after the commit. In the other order, a restored issuer would record the second identity, and `cancel` would name it.

## Codes from before the upgrade

The old file does not show which codes are spent, because each record is sealed under its code, and cancelled codes were deleted. So they cannot get rows.
One row commits a hash of all invitations at the conversion instead. An older snapshot has another hash, and stops the issuer.

A snapshot that is restored before that row is committed is [detected by the checkpoints](bugs/upgrade-ignored-issuer-checkpoints.md) that the lighthouses of 42c8ca2a stored. Without any, it has the same input as an upgrade of a network in which the code was never spent.

## What failed

The first version relied on `mayEvaluate`, which assumes that its caller has checked the slot's owner. The model test offered rows to both groups, and
all six seeds showed two rows for one code.

## What remains

- A code waits while its group is down, even if the phone's group runs.
- A code works twice if the issuer's disk is restored, and a lighthouse is seized, the code's group has lost its data, or most clocks were over 30 days ahead.
- A snapshot that is restored before the hash is committed in a network without checkpoints, or after a `recover` that preceded it, goes unnoticed.
- Without the parser of bbolt's pages, damage is found by bbolt's statistics, the checksum and recovered faults. A damaged free list is no longer checked.
