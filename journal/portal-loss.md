# Losing one portal, and losing two

Two findings pulled in opposite directions. When one portal stopped, exactly its phones registered again, which a lighthouse's log
showed. When a tenth of the portals crashed, the phones that had lost both were unreachable for too long, and the worst window fell
to 98.7%. The first needs slower registrations, and the second faster ones. They concern different phones, so a phone now decides by
whether its other portal still answers.

## One portal: what the log shows

A lighthouse's log orders the registrations of about a minute. I ran 4,000 phones in one region of 25 portals in the simulated
network, with 5% roams a minute, and stopped a portal that had 336 of them. Any 10 s had about 33 registrations of other phones. The
table has the most registrations of the portal's own phones in 10 s.

| stop | keepalive interval | before (ca71a9f~1) | after (ca71a9f) |
| --- | --- | --- | --- |
| drain | 25 s | 337 | 65 |
| drain | 64 s | 337 | 63 |
| crash | 25 s | 156 | 92 |
| crash | 64 s | 65 | 66 |

In that network the portal's phones are 91% of the worst 10 s before, and 74% after. The full topology has 40 times as many other
phones for each portal, which makes it, by calculation, 20% before and 6.5% after. A random registration is that portal's with a
probability of 0.2%. Over a whole minute little changes (351 before, 310 to 338 after, against 200 others).

A phone draws its delay from a window of 3 s for each spare portal of its region, which ends at most 75 s after the lost portal's last
packet. The 75 s were already the time for which P1 let a phone depend on one portal. The chance that the next portal to fail is the
phone's other one falls with the size of the region, so a small region gets a short window. Any sign of trouble at the other
portal ends the delay, and the phone [watches that portal](bugs/sequential-portal-crashes.md) meanwhile.

| option that was not built | why not |
| --- | --- |
| A window of several minutes. | It would thin the burst further, but lengthen the time in which one crash breaks P1. |
| All phones register again, as after a region's key rotation. | Three million registrations for each restart of one of 1,000 portals. |
| A successor portal takes over the token, with no registration. | A relay could no longer tell by the boot ID that a portal has forgotten its phones, and would deliver to it alone. |

## Two portals: the window of the crash

`mist sim` with 20,000 phones, 600 calls/s and 30 portals, of which three crash at the start of a window. By chance 0.69% of the
phones lose both. Each figure is from one run.

| design | worst window | 30 s after the crash | an idle phone's hour |
| --- | --- | --- | --- |
| Give a portal up after five keepalives, in 7 s. | 98.77% | 99.29% | 57 KB |
| Probe a third portal when both have missed one keepalive (ca71a9f). | 99.47% | 99.77% | 57 KB |
| The same, and probe both portals every 12.5 s (9907720). | 99.64% | 99.87% | 106 KB |

The third portal's reply shows that the access link works, so the phone leaves after 0.6 s. That saves every caller. A callee learns
of the crash only at its next keepalive, because nobody else has its address, and those callees are the remaining misses. The last
design meets the target of 99.5%, but doubles the radio wake-ups of every phone, all day, for a rare fault. I removed it. A phone
whose NAT permits keepalives every 64 s gains less in the first window. One that has a push subscription is woken when its caller repeats.

Three later runs at 3c86380 had worst windows of 99.47%, 99.36% and 99.28%, on CPUs that other jobs kept full. The phones choose their portals anew
in each run, so the first figure is the best of a range. A slightly shorter keepalive interval would not hold 99.5% across it.
