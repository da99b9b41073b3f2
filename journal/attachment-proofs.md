# A portal holds less after a wake

## Problem

A caller can wake a sleeping phone at a known time. Each earlier fix disguised one field of the resulting attachment, and each assumed a link without a radio.
An independent tester found [abandoned attachments](bugs/abandoned-handshake-marks-callee.md) and [the repair policy](bugs/idle-radio-marks-repair-policy.md) in real dumps.

## Attachments

| Option | Result |
| --- | --- |
| Keep abandoned initiators, and answer their responses with a detach | Rejected. It fails if the response or the detach is lost. |
| A random lease in every initiation | Rejected. The count of attachments at one address remains. |
| A first lease of 8 s, which only a data packet extends | Chosen. It needs no field, only sweeps every second in place of every five. |
| A packet that ends an abandoned handshake by the preimage of its ID | [Added later](bugs/delayed-handshake-marks-callee.md), for a handshake that arrives seconds after the call. It needs no response. |

The second portal of a wake used to get no packet for seconds. Its proof must be confirmed, because a lost one would leave the phone on one portal until its next keepalive.
A keepalive does that after 4 s, so a short wake sends none. At a round trip of 3.5 s the keepalive's timeout would leave one transmission, so leases without a reply follow every second.

A lost detach left a proven attachment, and repeated calls then raised the count. Two copies of the detach share a burst of losses, and an acknowledged one delays each suspension by a round trip.
The phone now shortens both leases when it starts to suspend. The suspension's own frame carries one, and its reply confirms it. The other portal needs two losses a round trip apart.
Only the first transmission does this, because short leases during an outage would show the phones of one lighthouse group.
That lease [depends on the round trip](bugs/lost-detach-marks-slow-callee.md), and a slow link also repeats the detach.
A slow link [waits for its confirmation](bugs/short-lease-marks-slow-callee.md), and a very slow one does not shorten the lease.

## The attachments of a killed phone

Only the last option was built.

| Option | Result |
| --- | --- |
| A saved detach, or a tag in the initiation | Rejected. The portal has the old attachment's keys and address, so any tag links the two addresses of a phone that has moved. |
| The wake avoids the old portals | Rejected. A region or an unlisted set with under four portals has no others. |
| The portal tests the other attachments at the address, and erases the silent ones | Rejected. It wakes the radios of all phones behind a NAT, and evicts one that is in a gap of coverage. |
| The portal states the phone's address, and the phone compares it with a saved one | Rejected. Every handshake would grow, the profile would hold the address, and a portal that states a constant links all moves. |
| The portal lists the attachments at the address, and the phone ends its own | Chosen. Salted tags and a fixed length tell another phone behind that NAT nothing. |

The list costs a portal one more scan of its table in each second with a request, and 2.5 µs for each reply. The table shows the CPU time of one sweep of 100,000 attachments, as the mean of 20 on a busy machine, without the socket.

| Requests in that second | One attachment for each IP address | 5,000 for each |
| --- | --- | --- |
| 0 | 1.1 ms | 1.1 ms |
| 1 | 3.6 ms | 3.9 ms |
| 1,000 | 7.7 ms | 6.0 ms |
| 10,000 | 29 ms | 26 ms |

A large NAT therefore costs nothing more. A login without a saved record sends no request, and each request of a wake follows a handshake, which costs more.
The list stays at eight tags, because a longer one would let a dishonest portal test more attachments. An address with more has several attachments with or without the wake.

## The repair policy

| Option | Result |
| --- | --- |
| Measure only on an active radio | Rejected. It disguises the field once more, and a starved portal or a queue changes it too. |
| One fixed policy | Rejected. It fills a thin link with copies, or is too slow for a satellite link. |
| The policy travels in frames and acknowledgments, and lives in the repair | Chosen. |

Only the first frame after 3 s of silence has no policy, and that is an awake callee's invite. I tried three timeouts for it. At 400 ms, a satellite link with 5% loss missed the ring's target.
At 240 ms, 8 of 5,000 rings between two satellite links were late, and at 200 ms 2 to 4 were. At first 7 of 20 answers at 10 kbit/s took over 15 s. Several waiting packets therefore count as a thin link, and acknowledgments renew the policy.

The keepalives that corrected the retained policy are gone.

## Cost

In the deterministic simulation, with 5,000 attempts for each row. Each rings, and is cancelled after 4 s. The packets are those of the callee's link in the 18 s of one attempt.

| Links and loss | Callee | Rings over 2 s, before | After | Packets before | After |
| --- | --- | --- | --- | --- | --- |
| 3G, 1% | awake | 0 | 0 | 10.8 | 10.8 |
| 3G, 1% | asleep | 0 | 0 | 16.7 | 20.2 |
| 3G, 5% | awake | 0 | 0 | 13.0 | 13.0 |
| 3G, 5% | asleep | 0 | 1 | 20.0 | 23.3 |
| callee on a satellite, 2% | awake | 2 | 1 | 43.5 | 42.1 |
| callee on a satellite, 2% | asleep | 115 | 115 | 40.0 | 36.4 |
| both on a satellite, 2% | awake | 0 | 2 | 28.8 | 27.2 |

The ledger of a call between sleeping phones rose from 43.0 to 44.5 access packets. An answer of 5,800 bytes to a caller at 10 kbit/s takes 13.4 s in the median, and took 12.1 s.
An access link that fails for the whole time from 4 to 8 s after a handshake now loses an attachment that has carried no packet, and the phone replaces it.
It [keeps the other one](bugs/gap-after-wake-discards-proven-attachment.md).
