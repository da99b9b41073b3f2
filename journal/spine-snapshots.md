# What a spine stores

## Problem

Spines kept [tombstones](bugs/displaced-device-restores-itself.md) and [group epochs](group-epochs.md) in memory. If all of them restarted while a group lost its three disks, as
in a power failure of every site, a displaced device rang, a login could be reverted, and an attempt could ring twice. A second ring also followed a step of the wall clocks, because a
restarted member dated the loss by them.

## The file

Nothing below the lighthouses may show when a frame passed, or in which order. The state is at most 20 MB (25 groups, 16,384 records of 51 bytes).

| Option | Verdict |
| --- | --- |
| The lighthouses' log, with checkpoints. | Not built. Its tail orders and dates the takeovers until the next checkpoint, and a failed write stops the router. |
| One file for each group, written at a change. | Not built. It needs the least I/O, but each modification time dates that group's latest takeover. |
| Pages in place, at positions that follow from the hash. | Not built. It needs its own handling of torn writes, for a window that is already shorter than the one below. |
| One sorted snapshot, at multiples of an interval. | Chosen. The file and its time depend only on the set of records. |

The interval grows with the size, to 128 s at 20 MB, which is 14 GB a day. The 24 spines of that network have unrelated phases, so the first of them has a new
tombstone on its disk after about 5 s on average.

An epoch's clock is saved two intervals ahead. It omits the spine's downtime, in which that spine has carried no login. Some spine carried each login, so the latest of all answers is
above every version.

## Dating a loss

| Option | Verdict |
| --- | --- |
| Refuse every attempt that is older than the last moment at which all three members were down. | Not built. It needs no clock, no spine and no stored time, and also covers backups. But every call that is placed during a group's outage would be lost, and not only delayed. |
| Ask the spines for the history's age. | Not built. They know nothing of forced recoveries and moves. |
| One durable flag: this member has run for 130 s since the loss. | Chosen. Until then it dates the loss at its own start, and releases no slot. |

The price is an attempt that spans both a restart of the leader and the first 130 s after a loss. It is reported as `unconfirmed`.

## Why the rest are limits

These arguments are a model's, and another has [tried to refute them](known-issues-review.md#second-review).

1. **No spine that answers has the record.** Take a run with a takeover whose device is then silent, and one without. Every reachable router and the displaced device hold the same state in both, and it must ring in the second.
   Waiting for all spines would close the case of a partition, but a new group is in the same state as an emptied one, and would then accept no login while any spine is down. Waiting for a majority proves nothing, because
   P1 lets a login succeed with one spine of each group, and two such sets need not intersect. Making a login wait for a spine's disk would close the last seconds. It puts up to 128 s, or a dated write, before each takeover's acknowledgment, and the displaced device would be no
   better informed during that wait.
2. **The same state, with wrong clocks.** Versions and attempts can then be ordered against the lost history by nothing but a wall clock.
3. **All three disks return to backups.** The members hold exactly what a loss of power at the time of the backups would have left. The callee's process has lost its memory, and its profile
   may not [date a ring](bugs/profile-keeps-ring-times.md). A spine could tell the runs apart only by a log position that it stores before each grant passes, which is a write at the time of a call. A periodic position would
   catch old backups only, and those already show as a restored binding once the phone has registered since, which it does at least every 18 hours. The first option above removes the case at the cost that it names. The operator knows
   what was done, and a forced recovery passes that on.

## Tests

Without the snapshot, `TestDisplacedDeviceStaysDisplacedIfAllSpinesRestartDuringTheDataLoss` fails, and so do the cases "all spines lose power" of
`TestLoginAfterALossOfDataStandsIfAllClocksOfTheGroupAreBehind` and `TestAttemptThatRangJustBeforeALossOfDataDoesNotRingAtANewDevice`. Without the flag,
`TestAttemptThatRangBeforeALossOfDataDoesNotRingAfterAStepOfAllClocksAndARestart` and `TestStepOfAllClocksDoesNotMisdateAForcedRecovery` fail.
