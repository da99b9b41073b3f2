# Why a lost hang-up stays late, and a gap ends a waiting call

The first fixes of both bugs [marked the callee](bugs/late-frames-mark-callee.md). This entry lists the designs that send no frame at a time that the caller knows. None was built.

## A hang-up that is lost below the peer's leader

The leader cannot tell a lost end from a peer without coverage. The attacker is the caller, and knows when it hung up. A frame to a silent peer leaves its delivery ID at a relay, and its address at a portal.

| Design | Verdict |
| --- | --- |
| Repetitions within the 10 s | The sender already repeats for 4 s, and a portal repairs the last copy for 4.5 s more. A later one would outlast the 10 s. |
| A repetition at a random time | It lowers the chance that one dump shows the callee, but an attacker can repeat the call. |
| Repetitions that stop at the spine | A spine holds no address, but it would have to know whether the lower hops have failed. |
| The portal keeps the end until the phone's next heartbeat | The portal then holds the mark, and losses above the portal remain. |
| The phone's own schedule | That is the probe, every 50 s. A heartbeat does not pass the portal. A probe every 15 s would triple the frames of every connected call. |
| All phones in calls probe after any router's failure | It marks nobody, and portals already ask for that after the outage of a whole group. After the loss of a site, every call would probe within 6 s, while the remaining routers are overloaded. That needs a measurement at full size. |
| The portal confirms each end to the leader, which repeats only an unconfirmed one | A silent peer causes no repetition. But a lost confirmation does, at a time that the caller knows. It also needs a message from a portal to a lighthouse that names no phone. |

A loss that no router notices can therefore be repaired only on the phone's own schedule, or by a frame that can mark it. For the loss of a site, the probes of all calls remain to be tried.

## A gap of 5 to 10 s after a waking caller's first packet

The woken callee cannot tell a caller in a gap from one that has left. It must do one of three things.

1. It reports the call as missed after a wait. The report must be final, or a reported call could ring. The wait is then the longest gap that a call survives.
2. It suspends without a report, and a returning caller pushes it again. Every gap is survived, but the call of a caller that has left stays unreported until the next wake, which may be days later.
3. It does so, and the leader pushes the report later. A silent caller then schedules a wake.

With the first, the fetch, its acknowledgment and the suspension follow the wait. They take up to 3 s on a wide-area path, so the wait is at most 7 s, and a gap of 10 s cannot be survived.
No design has a prompt report, no late frame and a call that survives such a gap. The phone keeps the first choice, because a missed call that nobody sees is worse than one that the caller can redial.
