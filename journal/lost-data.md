# Logins and rings after a loss of data

## Problem

A group that has lost all its disks restores each binding from the device that claims the highest version. Three scripts in
`scenario/restoration_test.go` broke promises with that rule alone:

1. An attempt rings at the holder, the group loses its data, and a displaced device wakes. It continues its old tenure, whose age
   admits the attempt, and rings again.
2. The displaced device is restored first and rings. The holder returns, and rings for the same attempt.
3. A device logs in and gets version 1. The earlier holder's next refresh claims version 5, and reverts the login.

## The second ring

| Option | Verdict |
| --- | --- |
| A restored wake starts a new tenure | It fixes only script 1. A refresh restores a tenure too. |
| The reply tells the phone to restart its age rule | A refresh has no reply, and one that only this group's phones got would show portals the group. |
| Each member refuses every attempt that is older than its own start | It also refuses calls in the first 2 s of every member, and attempts that outlast a group's restart. |
| The same, only for rows that are marked as restored | Chosen. A restored row that replaces another device also refuses attempts until a lease has passed. |

The lighthouse bounds an attempt's start by the invite's deadline minus its age and the frame lifetime, which is what the age rule
assumes. Calls to a restored phone therefore fail for 2 s after the members start, and for 5 s after it displaces another.

## The login

| Option | Verdict |
| --- | --- |
| Mark a row that an explicit login wrote, and let no claim replace it | After a recovery from an old disk, the mark protects a displaced device. Versions would also fall, which phones ignore for ten transmissions. |
| Put the time of the login in its version | A seized lighthouse would date every login. |
| Put the time of the leader's start in it | Chosen. A group that has lost data has restarted since, and the time is the same for all logins of that run. |

A takeover's version is at least a million times that Unix time, which stays below 2^53 for JSON readers. The floor fails if the
clock is behind the earlier leader's start, or if the identity changed device more often than once a second in between. The first version
of an identity is no longer 1, so its row has a flag that says that it needs no fence.

What remains: a displaced device without a [tombstone](bugs/displaced-device-restores-itself.md) rings for new attempts until the holder returns, and the first login after a loss has no fence.

The floor first applied only to takeovers. Seed 7318 of the explorer at 419a286b then had a new device log in without one, just after a loss. The empty group acknowledged version 2, and the earlier holder's restoration
reverted that. The group cannot know that it would have refused the login, so an identity's first version got the floor too. That let a `Resume` displace the holder, and [is undone](bugs/resume-displaces-after-loss.md).
