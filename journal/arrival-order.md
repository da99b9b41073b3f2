# Hiding when, and in which order, attachments arrived

## Problem

A call to a suspended phone makes it attach, so a caller can cause an arrival at a known time. At b33afc4 a token showed its index in
the table, and indexes were reused last in, first out. A caller who attached, detached and then woke its target found the address in
120 of 120 dumps. I listed everything else that differs between a new attachment and an old one.

## The table

| Option | Result |
| --- | --- |
| A random free index | Rejected. A client that fills the table leaves known indexes free, each new chunk dates its entries, and a Go map's groups fill in order. |
| Random indexes in a table of fixed size | Rejected. Each attachment would touch its own page, 32 MB for 8,000 phones. |
| One table, with the token derived from the attachment ID | Rejected. Whoever saw an ID could attach with it later, and get the same token. |
| Two sorted hash tables with secret seeds, by ID and by a random token | Chosen. Their memory depends only on their contents and capacity. |

Entries now move, so a repair names its attachment by ID, and the audit follows a moved record. Eviction draws a random victim, because
its cursor pointed at the latest arrival. With the hash inside each 152-byte slot, searches took 5% of a portal's CPU time in `cost.toml`. The
hashes now have an array of their own.

A WebSocket had the lowest free descriptor and a heap object. It now has a uniformly random slot of a preallocated array, which fixes both.
Sweeps run in the order of random nonces, so a client cannot learn its slots from the timing of pings. `math/rand` would have kept its latest
values in memory, in order.

## The idle count

A phone that woke 10 s ago had been idle for 0 or 1 sweeps, and a settled one for up to 4.

| Option | Result |
| --- | --- |
| One bit, cleared by a common sweep | Rejected. Just after the sweep it lists the latest packets. |
| The portal pings at a random phase | Rejected. It wakes the radio twice more in each interval. |
| One renewal period for all, which every keepalive interval divides | Rejected. It shortens 25 s to 21 s, or lengthens 64 s to 75 s. |
| A random phase, and a lease with noise | Chosen. |

A random phase is not enough, since a new visit has the 25 s interval and a settled one often 64 s. The time to the next keepalive is uniform over
the phone's interval. The lease adds a uniform term for each other interval, so its rest is the same sum of three for everybody.
`TestLeaseDoesNotShowThatAVisitIsNew` compares 200 new with 200 settled phones. With a fixed lease, their Kolmogorov-Smirnov distance is 0.54, 0.75
and 0.85 behind NATs of 30, 50 and 120 s. Now it is below 0.17, the limit for equal distributions, from 10 s to 2 minutes after the arrival.

The price is a shorter worst case: a portal drops a silent phone 35 s after a missed keepalive at the earliest, and 67 to 87 s after it on average.
The quota no longer counts keepalives and NAT tests, which follow a wake at fixed offsets.

## The repair policy

A portal [no longer retains it](attachment-proofs.md).

A new visit had the prior loss rate, no sample of a full packet, and no policy at all in its second portal. Calls from the login on kept it so.

| Option | Result |
| --- | --- |
| The policy travels in the token, and the portal retains none | Rejected. It would stay that of the login, which cannot know whether a long link is thin. |
| A default until the phone's first packet | Rejected. It repeats a large packet four times on a thin link. |
| A policy without history, and a keepalive within 3 s | Chosen. The phone's own sender keeps the full estimate. |

It costs about six small packets per roam or wake, and the downlink's copies no longer adapt to measured loss. A sample that may have queued behind
frames can only lower the estimate. With the full estimate, called phones had 25 ticks and controls 23.

## The check

`audit.CheckArrivals` knows no layout. It takes each integer within 252 bytes of a phone's keys, token, ID and address, their locations, and the
socket's descriptor and inode. For each, it guesses the phone whose value is nearest to that of the previous wake, or of the caller's latest token.
The best of 6,000 features beats chance by selection alone, so it selects at one portal and counts at the other.

| Hits in 200 tries, among 32 phones (chance: 6.25) | UDP | WebSocket |
| --- | --- | --- |
| The table of b33afc4, planted | 200 | 199 |
| Idle | 10 | 5 |
| 40 calls and 2.5 roams a second | 4 | 2 |

Its awake phones are only seconds older than the woken ones, so the lease and the policy rest on the test in virtual time.

## What remains

A TCP socket's sequence number is a hash of its addresses plus a clock of 64 ns (RFC 6528), and a renewal must keep it. Two connections with the same
addresses, 2.002 s apart, differed by 2.002 s. Root on a seized portal can therefore date each WebSocket. SYN cookies would coarsen that to a minute, but
then show the bytes sent. Replacing a woken phone's connection still leaves it among the 4% that are younger than 10 s. A random number needs a
handshake in user space or in BPF, with its own defense against SYN floods. [tcp-handshake.md](tcp-handshake.md) describes the first, which came later.
