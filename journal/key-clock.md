# Handle epochs without a wall clock

## Problem

A router sealed handles under the epoch of its wall clock, opened only that epoch and its two neighbors, and erased keys by the same clock. Three mechanisms patched that:

- a [gate](bugs/clock-gate-stops-registrations.md) dropped all registrations while neighbors disputed the clock;
- a [check in each refresh](bugs/refresh-keeps-unusable-handle.md) found spine handles of a wrong epoch, but could not see the relay's;
- erasure waited for two readings an hour apart.

With most clocks around a router wrong, phones still became unreachable, or a group accepted no login. A region that is cut off from the core has few neighbors to outvote.

## The observation

A key chain derives every later epoch, so a router that holds epoch `e` gives away nothing by opening `e + 200` too. Sealing under too late an epoch is then harmless. Only erasing too early
breaks a handle, and "this key has not sealed for a whole epoch" needs a duration, not a date. A handle is opened only by the group that sealed it, so groups need not agree.

## Options

| Option | Verdict |
| --- | --- |
| A counter that the lighthouses commit and distribute. | Not built. A cut-off region needs its own, the two must be merged, and a relay would follow routers that may be seized. |
| A counter of running time alone. | Not built. It falls behind by each outage of a whole group, and the authority issues bundles by the date, so a replaced router would lack the group's keys. |
| A clock that slews toward the wall clock, with the old window of three epochs. | Not built. A router that returns after days cannot seal until it has heard a sibling, although its clock is right. |
| The group's highest epoch so far, which never falls. | Not built. One wrong boot would leave the group ahead for ever, and a seized member could erase its siblings' keys at once. |
| Seal by the latest clock, open every later epoch, and erase by a stored clock that catches up after an epoch of running time. | Chosen. |

The stored *key time* follows two other sources at once, among the siblings' key times and the router's own wall clock. A returning router thus erases its old keys as soon as it has a link, and no single source erases anything.

The gate, its readiness state, the check in the refresh and the settling time are gone. A lighthouse still needs the date for memberships. It now refuses only those whose expiry lies between the disputed clocks, and
issues TURN credentials by the latest of them. The correction by a majority stays, for memberships and because it keeps handles out of distant epochs.

Epochs keep their numbers, so stored bundles and handles open as before.

## Cost

- A keyring holds 256 keys for each generation: about 0.3 MB, and 0.8 ms for each load (`BenchmarkLoad`, on a busy AMD EPYC virtual machine). Opening is an index in place of a scan.
- After an outage of a whole group, its keys are erased late by that outage, for at most two epochs of running time. They were on its disks throughout. With 12 hours of power a day for 30 days, the oldest key is never more than three epochs older than the schedule's.
- A handle that is sealed while an uncorrected clock is ahead opens until its epoch is erased, which is at most 127 epochs away. If the error lasts for an epoch, the group stays ahead, and its keys expire on schedule.

## What remains

These arguments are a model's, and another has [tried to refute them](known-issues-review.md#second-review).

- A router returns after over a quarter of an epoch with a clock that is behind, reaches no sibling, and has no neighbor with a right clock. It seals under an epoch that its siblings may erase before the phone registers again. Its input equals that after a short restart.
  The check in the refresh had repaired this for spines.
- Two members are cut off from each other for most of an epoch, while one has an uncorrected clock that is ahead. That member cannot tell this from a sibling that is down.
- A group is over 126 epochs ahead of a returning member that has only one sibling and a right clock. That member's input equals a seized sibling's lie, so it catches up by 126 epochs in each. The property test found this case with an error of 400 days.

## Tests

`internal/core/keyclock` has the rules, a property test of clock steps and restarts, and the 30 days. `TestHandlesFromBeforeAndDuringAClockErrorOfAWholeLevelStayValid` replaces the two tests of the refresh. The three tests of the gate that
were expected to fail now log a phone in through real routers.
