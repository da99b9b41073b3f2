# A notice of a group's return replaces retries

## Problem

While a lighthouse group was down, its phones that had roamed repeated their registrations every 8 s, and a phone that ended a call with one of its members repeated that end for 60 s.
The first [showed a portal](bugs/group-outage-marks-phones.md) which phones belong to the group. The second let the peer [find the phone's address](bugs/retransmissions-mark-phone.md), against P4.
Both had one cause: only a retransmission could tell a phone that the group was back.

## Design

Spines already counted the groups that they miss. Relays now pass the count of the best spine to their portals, whose advice has two bits: whether any group is down, and whether the count is odd.
No bit names a group, and all phones get the same.

| The phone has | While the advice shows an outage | When it changes |
| --- | --- | --- |
| a registration that a spine has refused as down | It waits, for at most 6.5 minutes. | It retransmits at once. |
| an end without a receipt after 4 s | It keeps the end, and sends nothing. | It still sends nothing. |
| a call | | It sends a PROBE, which draws a waiting end. |

In the first version a peer probed only if its advice had changed. It missed an outage that ended before the first notice had reached it, so a return is now also flagged for 10 s, like a brief outage of a spine.

The sender of an end does not resume it at the notice, because its peer knows when the group returns. A silent peer therefore causes no frame.

## Options

| Option | Why not |
| --- | --- |
| A single notice, as in the earlier prototype | A lost one cost 384 s. The advice is in every packet, so a loss now costs one keepalive interval. |
| Wait after any `unavailable` | An election of a second would strand the phone while another group is down. Only a spine that counts this group puts its count into the refusal, and the phone waits only if the advice has the same parity, so a change must follow. |
| A flag in the refusal, in place of the count | Spines learn of a failure or a return up to seconds apart. Beside another group's outage, the advice then never counted the phone's group, or had already dropped it: over half of the seeds waited 6 minutes. Setting the flag only after 10 s left the second case, in 2 of 30 seeds. |
| The sender's group stores the end. | It does not cover an outage of that group, and needs a commit and a second kind of record. |
| The lighthouse repeats the end. | One frame from a caller would mark a silent callee at its portal for a minute. |
| A count in the advice | It adds a byte to every packet. Two spare bits show each single change. |
| All phones that roamed during the outage register at its end. | It would hide the last 10 s too, at up to 25 times the registrations just as a group recovers. |

## Two changes at once

The parity alone hid a return that came within seconds of another group's failure or return, and the waiting phones then retried after 6.5 minutes.
`TestReturnOfAGroupIsNoticedAlthoughAnotherFailsOrReturnsWithIt` failed for 10 of its 28 timings, and now for none.

A spine knows which groups it counts, so it announces each return, without the group. Relays pass that on, and a portal advances an epoch in the advice's last two spare bits. The spine that
refused a phone thus causes a change after the return, whatever the counts do. The epoch is the same for all phones, and hidden while no group is down, so the outage of a single group costs no further notice.

| Option, rejected without a run | Why not |
| --- | --- |
| A count of the changes of the portal's own count | The lowest count of spines that are seconds apart can stay at 1 while one group replaces another. |
| A spine delays counting a failure after a return | The same, and it does not show two returns. |
| An epoch that advances at each announcement | Four announcements between two notices would wrap it around. It advances at most once in a round of notices. |
| The epoch in place of the parity | The parity keeps a phone from waiting if only its own spine misses its group. |

## Cost

- A phone registers, and a hang-up arrives, up to 10 s after the return, because a portal spreads its notices over 7 s. That took up to 10 s and 5 s.
- While any group is down, a hang-up that is lost for 4 s for another reason waits for the peer's regular PROBE, up to 50 s.
- While some group stays down, a return can cause a second round of notices 7 s after the first, and so a second retry by that group's waiting phones.
- Every failure and return sends each attachment one packet, and every return a PROBE for each party of a call.

## Push tokens after a loss of all disks

A refresh restores a binding without its token, and a reply to the emptied group's phones [would mark them](bugs/data-loss-drops-subscription.md). A spine learns of the loss from the group's epoch, and recognizes a refresh.
For 15 minutes it answers every refresh alike, and every awake phone with a token uploads it. That is about two registrations for each, or 700 a second among 300,000 awake phones.
A process that has only resumed lacks the subscription. It registers, and reports the loss to its application, whose new subscription a portal sees as before.
