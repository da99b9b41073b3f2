# Calls to a phone on a thin link

## Problem

A near caller transmits its invite six times in 1.65 s, duplicates the later transmissions, and each takes both portals. That put 22 packets of 463 bytes on the callee's link before the callee's first
packet could state its repair policy. At 10 kbit/s they take 8.6 s, and the grant expired behind them. The callee also answered each copy with a claim, which drew two grants and two more invites.

## Decisions

- **A portal limits best-effort retransmissions of invites while the phone's response is overdue.** It forwards one every 200 ms, or every 600 ms if it repeats an invite itself. It needs no knowledge of the link,
  and erases the two times after 2 s. A phone that responds, such as a hotline in a rush, is not limited. A keepalive is no response: counting it let 3 of 20 calls fill the link again.
- **A callee that has measured a thin link does not respond to a copy while its previous response is unacknowledged,** for at most the round trip of a full packet.
- **Neither end sends copies in advance if a full packet takes over 400 ms.** The earlier rule also required it to take longer than the round trip, which a link of 10 kbit/s and 1 s missed.
- **A wake that has switched its portals returns to the first pair at a late response,** if that is from the portal which has forwarded its request, and the second pair has not answered. Only one of the two requests
  can commit. If that is the second, the first meets a conflict and is replaced.
- **Any other late response postpones the timeouts of the present handshakes,** and so does each frame that follows it, by up to 1 s and to at most 3.5 s in all. With two portals at 16 kbit/s, a first wake rings after 3 s, and after 11 s without this rule.

## Measurements

Each cell is the mean time to the ring and the ringback in virtual time, before and after. Thin links had 20 calls each, or 60 with loss, and a call counts as at most 30 s. The region had six portals. The sleeping phone's link became thin during its sleep.

| Callee's link | Awake | First wake |
| --- | --- | --- |
| 10 kbit/s, 0.3 s | 22.5 s, 3.4 s | 27.8 s, 1.9 s |
| 10 kbit/s, 1 s | 26.4 s, 6.1 s | 18.3 s, 4.0 s |
| 16 kbit/s, 0.3 s | 2.5 s, 1.7 s | 19.9 s, 1.3 s |
| 16 kbit/s, 1 s | 22.7 s, 3.0 s | 3.4 s, 3.3 s |
| 20 kbit/s, 0.3 s | 1.2 s, 1.0 s | 12.2 s, 1.2 s |
| 20 kbit/s, 0.6 s, 5% loss | 2.4 s, 1.9 s | 13.5 s, 1.8 s |

The awake phone of the later figures had roamed to its link. In the earlier ones its link had become thin a minute before the call, by when about 19 of 20 phones had measured it.

Sixteen cases of 400 calls had no limit on the rate: round trips of 140 and 650 ms, with 5% or 15% loss, a dead portal, or a gap of up to 1.5 s. No mean changed by more than 10 ms.
Of those 6,400 calls, 519 took over 2 s before and 523 afterward, nearly all with a gap or at 650 ms.

## What failed

- **Forwarding no retransmission while the portal repeats an invite** gave 4.6 s at 10 kbit/s and 1 s. After a gap on a link with 5% loss, it made 6 of 400 calls late instead of none.
- **Postponing a handshake for any packet of an abandoned one** also did so after a lost response. At 15% loss, the slowest wake then took 6 s instead of 3.9 s.
- **No copies on an unmeasured link with a round trip over 2 s** left the first wake at 10 kbit/s at 17 to 22 s, before wakes returned to their first portals.

## Late responses

[A second fix](bugs/late-response-leaves-handshakes.md) changed how a wake treats a late handshake response. Each cell has the mean time to the ring of six first wakes in virtual time, and in how many a portal had
another attachment than the two in use 10 s after the call.

| Portals, round trip, rate | Before | After |
| --- | --- | --- |
| 6, 140 ms, 10 kbit/s | 28.2 s, 1 | 1.2 s, 0 |
| 6, 30 ms, 10 kbit/s | 1.1 s, 6 | 1.1 s, 0 |
| 3, 140 ms, 10 kbit/s | 15.8 s, 0 | 4.1 s, 0 |
| 3, 300 ms, 10 kbit/s | 15.1 s, 3 | 13.9 s, 0 |
| 3, 30 ms, 16 kbit/s | 2.7 s, 6 | 2.5 s, 0 |
| All 24 cells of 10 to 16 kbit/s | 47 of 144 | 0 of 144 |

A further 96 wakes at 10 kbit/s had one such attachment. Frames still followed the call by over 10 s in 91 of those 144 wakes, and had in 90. These attempts were measured and not kept:

- **No copies after a late response, a thin policy in each retry, and abandons before the commit,** together, removed most late frames with six portals. A radio that starts in 1.3 s also causes a late response.
  With three portals and 5% loss, 17 of 150 of its calls were then late instead of 2. Two copies in place of none changed nothing.
- **Returning to the first portals without correcting the round trip** kept a radio's delay in the timeouts. A wake with a dead portal then took over 10 s for its second attachment in 13 of 120 runs, and does in one.
- **A claim without RINGING on a link under 9 kbit/s** made the ringback true. At 6 kbit/s, it had preceded the ring by over 10 s in 6 of 12 calls, and then did in none. The caller's further invites delayed the ring from 13 s to 20 s, though.
  The claim's size would also show that link to a lighthouse, and a link that is not measured yet would keep the bug.
- **Measuring a full packet again once a keepalive takes 70 ms longer than that did** made a call ring in time on a link that had become thin, with 12 of 12 seeds.
  The phone compares that sample with the shortest round trip of its visit. By that rule, a fast link with a passing queue or a sleeping radio would count as thin until the next roam, and such links are far more common.

## A late cancellation

An independent tester of the second fix (a model) found a regression on real processes, at 10 to 12 kbit/s with a round trip of 0.3 s and a queue of 4 s. After a first wake, 30 of 132 callees rang for about 14 s after the cancellation.
None of 40 had done so before that fix. One packet trace suggests the cause: the second attachment now survives, so both portals' copies fill the queue, which drops the CANCEL.

The fix was kept, because of these first wakes in virtual time. They had six portals, round trips of 60, 140 and 300 ms, a queue of 16 KB, a description of 700 bytes and eight seeds. Each caller cancelled at the ring.

| Result | Before the second fix | After |
| --- | --- | --- |
| 10 and 12 kbit/s: the ring took over 20 s, or did not start in 30 s | 24 of 48 | 0 of 48 |
| 10 and 12 kbit/s: a portal had another attachment than those in use 10 s after the cancellation | 24 of the 40 that rang | 3 of 48 |
| 10 and 12 kbit/s: the ring lasted for over 10 s after the cancellation | 15 of the 40 that rang | 16 of 48 |
| 6 kbit/s: the ring did not start in 30 s | 24 of 24 | 0 of 24 |
| 6 kbit/s: the ring lasted for over 10 s after the cancellation, and a portal had another attachment | none rang | 24 of 24, for 38 to 59 s |

A revert would bring back a leak and calls that never ring. No other fix was tried. More copies of a CANCEL would load every congested link, and fewer copies after a late response had made other calls late.
The simulator's longer queue shows the late cancellation at 60 ms and not at 0.3 s, so the tests reproduce the symptom, but not the tester's exact case.

## What remains

At 10 kbit/s, a wake cannot return to its first handshakes if it has repeated them at the same portals, which then erase the first attachments. It would have to receive by one session while it waits for the next.
A phone also does not measure a full packet again once it has found its link fast.

After a long gap, a phone without a push can only poll. A prompt ring needs a packet every second for as long as coverage is missing. That would keep the radio on, and a phone could not tell that silence
from a portal whose socket overflows, so its backoff is unchanged.
