# What an empty group can know about its past

## Problem

A group that has lost all its disks looks like a new one. Three faults followed from that:

1. With slow clocks, a login after the loss got a [lower version](bugs/two-wrong-clocks-lower-version-floor.md) than a device from before it, which reverted the login.
2. A [logout](bugs/tombstone-outlasts-logout.md) still admitted a displaced device after a second loss, although another device had logged in between.
3. An attempt that rang just before the loss could ring again at a new device, because a new group must [grant its first calls](replicated-inbox.md#lost-claims).

## Options

| Option | Verdict |
| --- | --- |
| An epoch number in the topology, which the operator raises after a loss. | Not built. The group restarts from empty disks without an operator, and nothing would notice a forgotten step. |
| Versions become pairs of an epoch and a counter, and phones return the epoch. | Not built. It changes the wire, the profile and the JSON number of a version. Two lost epochs would still need an order. |
| A record of each history among the tombstones. | Tried earlier, and undone. Every group then has a tombstone, so every lookup hashes. |
| The spines keep the latest two epochs of each group. | Chosen. It takes one request and answer on each new link, and nothing on the path of a call. |

An epoch is the history's ID and its clock, which the spine advances with its monotonic one. A counter would have been simpler, but versions
already count seconds, and after a restart of all spines a counter would fall back below the wall clock's floor or stay above it for ever. A group announces the later
of its own and the inherited clock, so the order survives any number of losses while one spine runs at each.

A logout's tombstone now holds its history, in a field that it did not use. It counts only if no spine knows a history after that one and before the current.

A first version waited only for the connected spines. A spine that had restarted then carried a login 1 s before the one that
remembered had noticed its dead links, so the members that start a history wait for all spines, for up to 5 s.

One spine's answer suffices. A false one can refuse the attempts of a group's first 4 s, make a displaced device need a `Login`, or put versions a year ahead. None
of those rings a wrong device. Only a spine's first answer raises the floor, because a floor that followed each new link would date logins.

## What remains

Spines now [store the epochs](spine-snapshots.md). If every spine loses its disk, or is unreachable for those 5 s, the runs with and without a loss are identical at every router, and wall clocks
order the versions. `TestVersionFloorToleratesAWrongMajorityOfClocks` runs without spines and still fails. Epochs do not follow a move of slots.

## Tests

`TestLoginAfterALossOfDataStandsIfAllClocksOfTheGroupAreBehind`, `TestLogoutBeforeADataLossAdmitsNoDisplacedDeviceAfterASecondLoss` and
`TestAttemptThatRangJustBeforeALossOfDataDoesNotRingAtANewDevice` fail if the spines answer with no epoch.
