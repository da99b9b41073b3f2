# Admitted calls on a full uplink

## Problem

On a full uplink, an admitted attempt could end as `timed_out` with the reason `gone`, 8 to 9 s after the tap, and its callee got a missed call. The roll calls of `thin-uplink-storm.toml` and
`country-crisis.toml` reported those as `unreachable`. The guess was that the refreshes which confirm a provisional invite were lost. [Keeping them queued for longer](home-overload.md) had not helped.

I gave the deterministic simulation an uplink with a rate and a buffer of 200 ms. 50 calls a second are 2% more than 1 Mbit/s carries. They gave 7 `gone`, each 7.2 to 9.2 s after its tap, and 3 timeouts.
The outbound bytes of successive seconds were 102, 116, 178, 335 and 376% of the capacity. So the cause was a congestion collapse, and the lost refreshes were its symptom. Single attempts, frame by frame, showed six faults.

| Fault | Effect |
| --- | --- |
| Admission saw only the links' backlog. | That comes 3 to 5 s after the overflow starts. |
| A queue of 200 ms makes a wake's reply later than its timeout of 650 ms. | Each wake was repeated up to five times, a caller's with its invite: 864 bytes each. |
| After any such repetition, the caller confirmed with the whole invite. | 773 bytes in place of 277, and the relay charged each as a call. |
| A saturated link dropped all invite frames after 100 ms, but kept a new call's wake for 1 s. | The confirmation had the lowest priority of all. It had two tries in 5 s. |
| The leader ignored the caller's repeated requests, and a refresh that it answered with `resend`. | It reported a call as missed although its caller had just transmitted. That also caused `gone` after an outage of the caller's downlink. |
| A provisional invite passed the gate of a regional lighthouse as a refresh of an admitted call. | No router refused a sleeping member's call to another home. |

## Method

All figures are from virtual time, with wide-area delays and 1% loss on access links. Nine in ten phones sleep. A quarter of the calls come from another region, and no router may refuse those.
*Failed* counts the attempts that neither rang nor were refused. A cell has one value for each seed.

| Load | Uplink | Calls a second | Duration |
| --- | --- | --- | --- |
| slight excess | 1 Mbit/s | 56, from an idle network | 25 s |
| surge | 1 Mbit/s | 100 | 12 s, or 22 s where marked |
| home | 1.6 Mbit/s | 200; 60% of the region's phones have a regional home | 14 s |

`TestEveryAttemptOnAFullUplinkRingsOrIsRefused` keeps three similar loads, without calls from outside.

## Making the overflow harmless

| Slight excess | Failed | Refused after the push | Outbound KB lost |
| --- | --- | --- | --- |
| Before | 9 | 80 | 680 |
| Only: invites may wait 1 s | 3 | 76 | 679 |
| Only: a refresh confirms, until the leader asks for the invite | 7 | 75 | 781 |
| Only: the relay drops speculative retransmissions | 2 | 38 | 271 |
| All three | 2 | 11 | 249 |
| Those, and one confirmation a second | 0; 2; 0 | 5; 10; 9 | 155; 272; 235 |

With the leader's fix in place too, two seeds had 2 and 3 failures. A longer wait for invites left 1 and 0, and the in-call queue for refreshes 0 and 0, so I kept only the latter. The link first recognized them by
their size, which was wrong for a short withheld invite on a core link. The sender now marks them, and also a callee's wake and its invite.

| Tried and dropped | Result |
| --- | --- |
| A congested link repairs frames until their deadline | Surge: 6 failures against 6. |
| No link sheds anything | Surge: 12 against 6, and twice as many rings after over 6 s. |
| A budget for all retransmissions | Not built. Behind a satellite most are redundant, so the needed ones would rarely pass. Only the phone knows which are early. |
| A longer retention of a provisional invite | Not built. A silent caller could keep the callee's fetch running for longer. |
| A fetch that omits an unconfirmed attempt | Not built. The report of a caller that has died would wait for the callee's next wake. |

No bit was free for the speculative mark. A retransmission takes both portals anyway, so the two flags together had no meaning yet.

## Preventing the overflow

Refusing calls by the round trip's excess was by far the best for the links' own queue. It had been [rejected](call-admission.md#a-thin-uplink) because a download causes the same excess.

| Signal, with the changes above | Slight excess: rang in 2 s | Surge, 22 s: rang in 2 s | Failed |
| --- | --- | --- | --- |
| The lowest backlog of the links | 927; 924 | not measured at this length | |
| Their mean backlog | 941; 989 | 487; 404 | 4; 2 |
| That, plus the network's queue once calls are refused | 870; 949 | 380; 379 | 5; 4 |
| That, plus the network's queue always | 1,174; 1,187 | 1,209; 904 | 0; 0 |

I looked for a way to tell the two queues apart. Loss, the growth of the queue and a pause of the links all need seconds, because the slow start of a download looks like an overload for that long.
What remains is that a load which the uplink has just carried without a queue cannot be its cause.

| Exemption from the network's queue | Result in the surge |
| --- | --- |
| A limit of 1.1 times the last 8 s, without the limiter | 15 failures against 6. It kept the loss just below what makes a link limit itself. |
| The limiter, and calls within the mean of the last 7 s pass | 13; 11 failures. Most bytes of the latest calls were yet to come, so they proved nothing. |
| The mean of 3 to 8 s ago, frozen while calls are refused | 0; 0 failures. |
| That, and all calls pass once a queue has lasted 3 to 6 s | 7; 8 failures. A surge's own queue lasts that long. |
| The same after 9 to 12 s (chosen) | 0; 3 failures, before the leader's fix. |

The last exemption is needed because a frozen rate would hold a surge down for as long as a download runs. I first delayed the link's own adaptation to a longer route, which kept one link of
`TestRateDoesNotDependOnEarlierConditions` at 40% of its rate. Admission now has its own base. A route that grew by 500 ms under a steady load refused none of 2,400 calls.

## Result

| | Before | After, four seeds |
| --- | --- | --- |
| Slight excess: failed of 1,400 | 9 | 0; 0; 0; 1 |
| Surge: failed | 6 of 1,200 | 0; 1; 0; 0 of 2,200 |
| Home: failed of 2,800 | 10; 4 | 0; 0; 0; 0 |
| Home: refused after the push | 111; 137 | 0; 1; 4; 13 |
| The test's three loads: failed of 3,520 | 14 | 0 in each of five seeds |
| The same: refused after the push | 423 | 13; 16; 20; 9; 14 |

The deterministic calls with crashes were late in 3 of 5,600, against 4 before.

A load that creeps past the capacity is within its own baseline, so it still overflows the uplink until the links limit themselves. Calls into a region cannot be refused, so they can still fill its uplink.
I did not trace the two remaining failures. The price is that a surge which begins together with a download or a longer route is held to its earlier rate for up to 12 s.
