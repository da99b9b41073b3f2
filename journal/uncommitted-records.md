# A member keeps a record until it is committed

## Problem

The [run at full size](country-at-full-size.md) had 200 `lost-call` violations. The ten that the checker printed had their pushes accepted within 0.2 s of each other, 8 s after the loss of a site. Seven
of their callers got `busy` for `unavailable` 8 to 12 s later. So a leader had served for a moment, and its group then had none for over 11 s.

A receipt and a push do not wait for the commit. A deposed leader discards its queue of changes, and a caller gives up 11 s after its last receipt. All members erased the attempt at about that time, so nobody was left to
create its record. The promise covered only committed records, but the callee had been woken for a call of which it never learned. A CANCEL had the same gap between its receipt and its end record.

The explorer could not show this, because it asked for a report only after a commit. Its starvation scenarios now require a record for each attempt that has had a receipt. Seven of the first 100 failed.

## Options

| Option | Result |
| --- | --- |
| The checker excuses a push near an election. | A history shows no elections, and the call would still be lost. |
| The push and the receipt wait for the commit. | It adds a commit to every ring of a sleeping phone. It only hides the loss, because the attempt still has no record. |
| Members erase no attempt while their group has no leader. | It keeps handles and times for as long as the outage. It also fails if only the deposed leader has the attempt, which is the usual case of a partition. |
| Each member keeps the bare record, and repeats it to the leader until its own replica has it. | Chosen. None of 400 starvation scenarios then failed. |

When a member erases an attempt, it looks the record up once. In normal operation that is the whole cost. An attempt that reaches a group without a quorum is now reported too, with its own minute.

The record is appended as pending, and not as missed, so that a caller who was only out of coverage can still ring. The leader requests one push after the commit. Members send 320 records a second, and none while
their input waits for over 66 ms, so the wakes after an outage stay below a group's usual load.

## A late record must not report a ring

A follower can miss a claim, its acknowledgment and the sweeps that erase the call ID, and then find no record. The callee would get `missed` for a call that has rung.

| Guard | Why not |
| --- | --- |
| The attempt's age | A paused virtual machine understates it, and links cannot show a stop after a gap of two minutes. All copies at that member would become false reports. |
| The member counts the sweeps that it applies, and drops its records after a snapshot. | The first 100 starvation scenarios had 112 snapshots, so that would lose the records when they matter. |
| The member states the position that it had applied when it first saw the attempt. The leader knows the positions of its last three sweeps of that inbox. | Chosen. It needs no clock (`TestMemberThatHasMissedARingDoesNotReportItsAttempt`, with a mutant). |

The position is sampled once a second. An exact one, next to the claim's entry, would show the callee's round trip.

That guard covers only a call ID that was added after the position. A caller could repeat an acknowledged invite just before the last sweep of its ID, and so cause a second record and a push 13 s after its last frame.
A member therefore keeps no record for an attempt whose ID it had when it first saw it (`TestRepeatedInviteOfAnAcknowledgedCallCausesNoLatePush`).

## Digests in place of positions alone

The position guard refused every record once its inbox had had three sweeps, which a busy group reaches in 130 s. [A partition of 200 s lost a pushed call](bugs/record-lost-after-partition.md).

| Option | Result |
| --- | --- |
| Commit the record as `unconfirmed` if the guard fails. | A process would get a report for a call that it has rung. |
| Keep call IDs for 5 minutes longer, or pause the sweeps while a member is absent. | It ties a call to its callee for longer, and doubles the IDs of a flooded inbox. |
| The holder watches the entries that it applies when it returns. | After minutes it usually gets a snapshot, and applies none. |
| Each member keeps 8 bytes of a digest of each erased call ID, without the identity, for as long as a record may wait. | Chosen. The position now only has to follow the member's last snapshot or restart. A holder that has applied every entry advances it, and so vouches for a leader that has not. |

Members no longer hold records back while their input waits for over 66 ms, because an overloaded leader's limiter aims at 132 ms, and so held them until they expired.

## What remains

- The records are in memory, for 5 minutes and up to 32 MiB. They are lost if every member that has them restarts.
- A record is refused if both its holder and the leader have restarted or received a snapshot since the attempt.
- A record follows its slot to another group only until it is a minute old. That limit relies on the clock of the old group's leader, and the new group's digests extend its margin to 6 minutes.
