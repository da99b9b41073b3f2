# When a push is repeated

## Problem

With a tenth of the pushes lost, 99% of the eligible attempts should ring within 20 s. Three runs of `workloads/push-loss.toml` had 98.94 to 99.14%. Nine in ten misses were callees that
entered another call before the repetition at 5 s had woken them.

## Options

| Option | Ring within 20 s, without and with the crashes |
| --- | --- |
| A wake delivers the oldest attempt first. | 98.82% and 99.33%, in one valid run. A second run on the same machine was starved, and did not finish. |
| That, and a first repetition after 3 s | Not measured at full size. |

At an eighth of the size (12,000 phones, 72 calls/s for 150 s without crashes, on 2 CPUs), one run each:

| | Ring within 20 s | Pushes for each attempt | Pushes to awake phones |
| --- | --- | --- | --- |
| 86a6157b, whose simulator fell behind | 99.24% of 6,813 | 0.76 | 7% |
| Both changes, with the faster wake and a first push for every attempt | 99.71% of 6,861 | 0.88 | 14% |

The order alone gained little. A likely cause is that both invites leave together, through two portals and over links that reorder, and it does not help a callee who dials meanwhile. It stays because it
is the fair order, and costs a sort of at most 16 attempts.

A repetition after 3 s is needless whenever the push service and the application's start together take longer. That push reaches a phone that is running, which then registers once more.
