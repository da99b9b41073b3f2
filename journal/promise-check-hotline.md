# The independent promise check with redirects and a hotline

The problem was to learn whether the promises hold on real processes after redirects, the encrypted directory, unlisted portals and the hotline. Someone who wrote none of that
wrote a new workload and checker, on the fault injection of the [earlier check](promise-check-homes.md). It lives outside the repository, and uses only `client` and `mist`.

## Method

378 SDK phones in six processes ran against 29 to 33 routers, with a regional home and one unlisted set. A hotline had a standby, 48 callers and 12 operators, of whom 8 slept.
Routers were killed, paused, partitioned, wiped, drained and starved of CPU, and publications added and removed portals and replaced keys meanwhile. The region was cut off, and its uplink limited to 1 Mbit/s under a flood.
The hotline's instances were killed, paused, wiped and cut off. Phones were killed, paused and taken over throughout.

| Promise | Rule of the check |
| --- | --- |
| P1, P2, P3 and P5 | Roll calls ring. No ring follows another device's acknowledged login, and no invite reaches an old socket. Each attempt has one outcome and at most one ring, or a report. No connected call ends without a cause. |
| The loss of one portal causes no registration. | No idle phone's version changes, also after 21 minutes. Roll calls ring when a second portal then fails, also together with one router of each other level. |
| A hotline connects a caller once, and in order. | At most one operator connects. No caller is offered more than 2 s before one who had a position when it dialed, unless that one's network fails. |
| A confirmed callback request lasts. | It is answered, rejected, or still in the active instance's file. |
| The operator and a withheld caller stay unknown. | Neither appears as the other's peer, or as text in the profiles and the hotline's logs. |
| A blocked phone rings within 30 s, and phones learn added portals. | A roll call after 27 s, and the addresses that each phone contacts. |

P4 was left to the audit. The checker plants 23 violations in each history. It detected all of them in every run from e7c7a07f on. Three early runs lacked a history for the violation of the order, and that self-test
was not completed for the longest run. The check also finds a real bug: at bb6f6283, 8 of 108 roll calls did not ring after a relay had missed the redirects, which 01461e8d had just fixed.

## Results

| Code | Runs | Attempts | Router faults | Hotline faults | Flagged |
| --- | --- | --- | --- | --- | --- |
| bb6f6283 to 4a026170 | 12 | 86,145 | 764 | 55 | 11 |
| e7c7a07f, while other work filled every CPU | 4 | 29,908 | 376 | 17 | 52 |
| e7c7a07f, shorter, afterward | 3 | 8,572 | 179 | 2 | 5 |

| Flagged | Cause |
| --- | --- |
| 1 call with `callee_busy` had no report. | The check was wrong: that attempt had crossed a call of its callee. |
| 10 callers were overtaken by one. | The check was wrong: the hotline had failed before that member rejected its callback, so the member still had that position. |
| 47 of 612 last roll calls did not ring, and others took up to 31 s. | They all fell into one minute, in three separate networks, of which one had no router fault. The process that carries the links stalled for up to 3.9 s then. That is [starvation](../docs/known-issues.md#overload-that-permits-no-reply). All 612 of the shorter runs rang. |
| 2 attempts with a ringback had no ring and no report. | Each callee was killed in the millisecond in which its wake completed. The simulated kill probably suppressed the record of a ring whose acknowledgment had left, but the history cannot prove that. It now waits 200 ms after cutting the network, and none of 5,522 such attempts was flagged. |
| 2 callers were overtaken by one. | The instance could send but not receive. It is now a known issue. |
| 6 hotline calls had no outcome. | They still waited or rang when a shortened run ended. |

One more run wiped all disks of each group twice, which is outside P1. No superseded device rang and no attempt rang twice, but 109 of 204 phones were still unreachable 50 s later. Their refresh takes up to 7 minutes.

## What else was seen

- **A standby took over 18 to 22 s after a failure,** unless it had already lost the active instance. The manual said 15 s, and now says 20 s.
- **A standby displaced a healthy instance once,** while the routers were starved. No queued or connected call ended.
- **A hotline that restarts every 15 s serves almost nobody,** because each restart waits again for the callers who have left meanwhile.
- **A callback request can outlive its answer.** An operator reports only its last connection, and only while it is online. The known issue now lists those cases.
- **Single idle phones rang up to 22 s late** after runs that restarted three portals of a region within a second. That fits the known loss of both portals.
