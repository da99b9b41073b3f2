# Why a lost hang-up stays late, and a gap ends a waiting call

The first fixes of both bugs [marked the callee](bugs/late-frames-mark-callee.md). This entry lists the designs that send no frame at a time that the caller knows. None is in the product.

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

### Checks between the probes

Any message of a call draws its stored end, also the PROBE_ACK that a ringing call sends as a check. I built that check for connected calls, in two variants. The caller sends it, and the callee only if the caller's is overdue.
The bytes are those between relays and spines for one call to a sleeping phone, in one scenario each.

| Variant | A call of 20 s | A call of 3 minutes | Result |
| --- | --- | --- | --- |
| No check | 6,086 bytes | 8,578 bytes | Both tests fail. |
| One at half of the probe's interval | 6,086 | 10,086 | A hang-up survives the loss of the regular probe, but is still up to 28 s late. |
| One every 12 s | 6,463 | 12,725 | Both tests pass. |

Neither was kept. No router may refuse these frames, and the crisis [already nearly fills its uplink](../docs/performance.md#sizing), with calls that last only 20 s on average. Three tests also require that an undisturbed call sends nothing for 37 to 45 s.
A check that ends at the phone's own lighthouse would cross the uplink once instead of twice, but both parties would have to send it.

## A withheld call through a hotline after a missed rotation

Both handles and the referral's boxes are under keys that the core has erased, and neither party knows the other's identity. These designs were only analysed.

| Design | Verdict |
| --- | --- |
| The lighthouses keep a retired key for handles. | The replacement would then not protect the calls of a group whose key has leaked. |
| A party ends the call once its peer's handle has lost its key. | The media may still flow, so a rotation would drop connected calls, which breaks P5. |
| The caller asks the hotline for a new referral. | The hotline would have to keep who spoke to which operator for the whole call, and be running. |
| Both parties send a digest of their session and a new handle to a group that the digest selects. | It may work. It needs two new messages, a table that members can flood, and a review of what that group learns about a hidden call. |

## A gap of 5 to 10 s after a waking caller's first packet

The woken callee cannot tell a caller in a gap from one that has left. It must do one of three things.

1. It reports the call as missed after a wait. The report must be final, or a reported call could ring. The wait is then the longest gap that a call survives.
2. It suspends without a report, and a returning caller pushes it again. Every gap is survived, but the call of a caller that has left stays unreported until the next wake, which may be days later.
3. It does so, and the leader pushes the report later. A silent caller then schedules a wake.

With the first, the fetch, its acknowledgment and the suspension follow the wait. They take up to 3 s on a wide-area path, so the wait is at most 7 s, and a gap of 10 s cannot be survived.
No design has a prompt report, no late frame and a call that survives such a gap. The phone keeps the first choice, because a missed call that nobody sees is worse than one that the caller can redial.
