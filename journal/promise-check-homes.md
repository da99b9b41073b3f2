# The independent promise check with regional homes

The problem was to learn whether the promises still hold on real processes after first-packet wakes, acknowledgments at the commit, the notice of a group's return and regional homes.
Someone who wrote none of that extended the [earlier check](promise-check-protocol-4.md), whose rules all still apply. It lives outside the repository, and uses only `client` and `mist`.

## What was added

| Promise | Rule of the check |
| --- | --- |
| A call from sleep obeys P2 and P3. | Suspended, restored and displaced phones call without a previous `Resume`, under the same rules as any attempt. |
| A cut does not affect a call that does not cross it. | Roll calls on each side must ring: at its start, after every lighthouse has lost its disk in turn, and with one router down at each level. |
| A call to a home across the cut fails within seconds. | It ends as `unavailable` with `IsCutOff` within 5 s. No other call has `IsCutOff`. |
| A hang-up across a cut has 60 s from the repair. | The same rule as before, from that time. |
| Phones return after the outage of a group. | Roll calls must ring 15 s after the return, also if one group fails as another returns. |

Two rules were adapted to documented behavior: the new times of pushes, and a timeout that starts again after a wake or a reconnection. P4 was left to the audit.

## Results

Half of about 500 identities had the regional home, and a fifth of those that do not roam were on the other side of the cut from their home. The checker plants 22 violations in each history, or 25 with a cut, and detected all of them.

| Run | Attempts | Rings | Reports | Router faults | Phone faults | Flagged |
| --- | --- | --- | --- | --- | --- | --- |
| Two cuts, of 90 s and a few seconds | 7,338 | 2,618 | 1,685 | 104 | 487 | 0 |
| All levels, then overload | 20,731 | 3,662 | 1,587 | 123 | 382 | 0 |
| Moves of slots | 5,461 | 2,928 | 1,943 | 129 | 435 | 0 |
| Whole groups down | 6,891 | 2,511 | 1,286 | 33 | 456 | 80 |
| The same, at d7c38ede | 7,275 | 2,762 | 1,395 | 33 | 454 | 79 |
| Two cuts, at 4f49c278 | 7,908 | 3,114 | 1,743 | 103 | 457 | 2 |
| All levels and overload, at 4f49c278 | 21,209 | 3,315 | 1,819 | 118 | 406 | 0 |

| Flagged | Cause |
| --- | --- |
| 2 calls neither rang nor were reported. | The callee was off, and its whole group was killed 0.6 and 1.0 s after the invite, before the record was due. It is now a known issue. |
| 156 calls had `IsCutOff` without a cut. | Their home's only lighthouse group was down, or had returned at most about 10 s earlier. The SDK's manual now says so. |
| 2 outcomes came 5 and 10 s after the timeout. | The attempts were held during a reconnection, and their timeouts fit a later first transmission, as documented. |
| 1 roam seemed to displace a device. | The check was wrong: that device had logged out, and a pending wake took the free identity. |

Another 1,916 attempts did not ring while a fault or a cut excused that. The machine was overloaded, so no run measures speed.

## What following the guide found

- **After a home was added as the guide says, 4 of 8 awake members could not call into it.** The guide adds a second global group. A phone whose slot had moved excluded both its old and its new group
  from transit, and so sent nothing until its next registration, up to 10 minutes later. It now registers at once, and 8 of 8 calls rang within a second.
  The first guess was a directory without the home. That is a second cause, and such a phone now asks for the version, but that fix alone left the failure.
- **A probe that started inside a cut region tested nothing,** if the member that it drew for the directory was a global one. It now tries one member of each home.
- **`mist status` reported that the portals of a cut region do not answer,** while they served their home.
