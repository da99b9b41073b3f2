# The independent promise check of protocol 4

The problem was to learn whether call records keep their promises on real processes. The [earlier check](promise-check.md)
was extended by someone who wrote none of protocol 4. It lives outside the repository, and uses only `client` and `mist`.

## What is promised

| Source | Promise | Rule of the check |
| --- | --- | --- |
| P1 | A registration survives one crash at each level. | Awake and suspended phones ring in roll calls. Versions never regress. |
| P2 | Only the latest device and location get an invite. | No screening at a superseded device, and no invite at an old socket. |
| P3 | One outcome, and at most one ring. | Events are matched by call ID, across processes and devices. |
| P3 | An attempt that does not ring is reported. | A ringback, `callee_busy` or a receipt proves a record. After a final login of every identity, it has rung, is reported, or is within a drop count. |
| sdk.md | A report has its caller and minute, comes once in a run, and says `missed` only if nothing rang. | Each report is compared with its attempt. None follows an acknowledgment and a suspension. |
| push.md | Suspended and killed phones ring, and pushes are bounded. | A kill or a restored profile is no excuse, unless it separates a claim from its ring. |
| P5 | Overload refuses only new attempts. | No call ends without a cause, and no refusal follows a ringback. |

P4 was left to the audit.

## Method

Over 450 identities ran in 8 processes against 20 to 26 routers. Routers were killed, paused, partitioned, wiped, restored from old
disks and starved of CPU. Phones were killed, paused, suspended, restored and taken over, and a quarter of the acknowledgments came late.
The checker plants 22 violations in each history, and detected all of them in the last three runs.

## Results

| Run | Attempts | Rings | Reports | Violations of P1 to P3 or P5 |
| --- | --- | --- | --- | --- |
| One level at a time | 7,545 | 4,043 | 2,831 | 0 |
| Frequent suspensions, lossy links | 5,452 | 2,856 | 1,781 | 0 |
| Moves of slots | 6,746 | 3,228 | 2,510 | 0 |
| All levels, then overload | 19,124 | 3,447 | 1,727 | 0 |
| Moves of slots, after the fixes | 5,981 | 3,193 | 2,011 | 0 |

All 743 attempts to phones that were off, and that timed out, were accounted for. The first run showed 93 equal versions, because the
check read `state.json` before its background write; it now waits for it. Two more of its rules were adapted to documented behavior: the push budget
of low priority, and a kill between a claim and its ring. The machine was overloaded, so no run measures speed.

With `mist phone` and a real ntfy, a killed phone rang after 1.2 to 1.6 s. After 1, 2 and 4 lost pushes a phone rang after 5.6, 12.8 and
34.3 s. Reports survived two kills of the whole group, and a kill before their acknowledgment. While a blocked member called up to ten times a second,
15 of 15 other calls rang within 1.7 s, and roams took at most 0.5 s.

## What was found

- **A suspension just after a wake lost the ring of a long invite whose first fragment was late.** The phone released its own claim. It now waits for that fragment.
- **A group reported itself ready while it still refused rings after a loss of data.** A test had been changed to accept that. Granting those attempts could ring twice, so
  readiness now waits 4 s, and the test is strict again.
- **Invitation lists** with Arabic or fullwidth separators, aligned columns, or a header such as `Role,Volunteer name` could certify a note as a name. They are refused.
- **The history checker** let a drop count of 1 excuse any number of lost calls, required no report after `callee_busy`, and accepted a ring after an `unconfirmed` report.
- In 17 attempts the outcome came over 3 s after the timeout. Three of the four that were traced had started during a wake or a reconnection, and the fourth probably too. That restarts the timeout, as the manual now says.

## What remains

- In each run with moves of slots, a woken phone reported an attempt as missed while its caller waited, and the caller got `gone` (1 of 517 and 1 of 452).
  Lighthouses were failing at the time. The cause was not found.
- A callee with five calls a second left six attempts without a ring or `busy` for up to 11 s while spines failed. The cause was not found.
- After several wakes within a minute, an attempt gets only its first three pushes.
- The drop count includes the attempts of blocked callers, which a lighthouse cannot recognize.
