# Choosing a push gateway

## Problem

A slow gateway [did more harm than a dead one](bugs/slow-gateway-refuses-calls.md). At full size 46 leaders share 12 gateways, some of which are always slow. The leaders do not talk to each other,
and each learns of a queue one round trip late.

## Options

I compared them in a queueing model before the production clients (`fleet_test.go` in `internal/core/lighthouse/push`). It had 12 leaders, 12 gateways, round trips of up to 300 ms and 0.2% loss. Each cell is one run.

| The cost of a gateway | All healthy, at 80 to 85% load | 8 of 12 run for 10 ms of 200 ms, at 27% load |
| --- | --- | --- |
| The square of its peak delay, times its queued requests | 9% refused, and a median wait of 561 ms | not run |
| Its unread requests for each round trip, times a penalty above twice the median gateway's delay | none refused; 99.5% within 30 ms | 99.5% within 5.2 s |
| The same, above twice the lower quartile's delay | none refused; 99.5% within 30 ms | 99.5% within 230 ms |
| **The same, above twice the best gateway's delay** | none refused; 99.5% within 29 ms | 99.5% within 154 ms |

The first design was right at a round trip of 2 ms, and unstable at 300 ms. All leaders moved to whichever gateway had the oldest peak, and overloaded it before a reply could tell them. A count of unread requests cannot do that,
because it rises when a request is sent. The delay therefore only excludes outliers. I had expected the best gateway to be too strict a reference, but its own queue raises the tolerance as soon as it attracts too much.
The median is better only if all gateways stall and the rest is fully loaded: 0.3% refused, against 0.8%.

An overload showed one more case. An idle gateway with a twentieth of a CPU then answers probes sooner than the others, and got as long a queue as they, so up to 5% of the pushes waited 2.7 s. A tighter tolerance for the delay
did not help. A window for each gateway, of what it has read in the last second, did: 95% now wait under 1.1 s with each of ten seeds, and 99% under 2.5 s.
With it, 46 leaders at half the load of 12 gateways, of which 5 starve, get 99.5% of their pushes sent within 121 ms.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How is the delay measured? | The gateway echoes a time in each datagram. | The age of a request at its first reply takes a lost datagram for 150 ms of queue, and does not work for probes. |
| What does a gateway drop? | A request says how long it may wait in the socket. The leader moves it only after that. | With a fixed limit, a network's only gateway would serve nothing during long stalls. Without a limit, each move is a second push. |
| When are calls refused? | When the unread requests exceed what all gateways [read in 1 s](bugs/stall-shrinks-push-window.md). A slow gateway now holds few of them, and each only until its deadline. | A threshold on the delay would refuse calls after a stall of the leader itself. |

## Result

On real processes, with 500 calls a second and one of two gateways starved, 99.3% of the calls ring in time and none is refused. That equals the result with that gateway stopped, and the 5 s with the trigger are no worse than the others.

A gateway that stops after it has read a request still causes a second push, as a crash always did.
