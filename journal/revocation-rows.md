# Revocations have a commit point

## Problem

A revocation list spread by gossip, and `submit` returned when one router had it. Two members of a group could miss it and keep serving. A list also replaced
its predecessor, so a lighthouse without one could install a list from an outdated authority. Download ordering and a wait after every rejoin narrowed both
cases, and closed neither.

## Options

| Option | Result |
| --- | --- |
| Commit only the list's version in each group | One row. A follower would be out of service during every download, a seized leader could name a version that does not exist, and a later list would still replace an earlier one. |
| Commit the whole list in every group | No change to moves, but every group pays for all entries, and a new group starts without them. |
| A packed set for each slot | 16 bytes for each entry, but it needs its own snapshot chunks, checkpoint records and move rounds. Not built. |
| **One table row for each entry, in the identity's slot** | Snapshots, checkpoints and moves carry it unchanged. It costs as much as a binding. |

The list remains the transport, and each lighthouse still enforces its own copy. That covers a group which has lost its disks, and the time before the commit.
The download ordering is gone. The wait remains only for a lighthouse that starts without any list, because its group may have lost the rows too.

A group reports no commit while it moves slots. Otherwise the source could release a slot before its pass, and the target finish its pass before it acquires the slot.

## Measurement

`TestLongRevocationList`, 130,000 entries in one group, one run on a host with a load average of 240 on 32 CPUs:

| | Result |
| --- | --- |
| from `submit` to the commit | 16 s |
| resident memory of a lighthouse | 30 to 33 MiB before, 107 to 112 MiB after the commit, 71 to 75 MiB after a restart |

The list alone took [71 to 73 MiB for 1,000,000 entries](revocation-list.md#measurements), so a long list now costs several times as much memory, divided among the groups.
The rows also lengthen the time between checkpoints by 1 s for each 512, and replaced routes stay on the disk for that long. Longer lists were not run.

## What remains

- Before `submit` succeeds, a group without a quorum or without the list may admit the member.
- A member that is cut off from its group enforces only what it has. It is not ready.
- A seized lighthouse can announce its group's commit [once another member has stored the list](bugs/seized-router-confirmed-a-list.md).
- A group that has lost its disks and its lists depends on the list that it downloads next.
