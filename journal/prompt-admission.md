# Prompt admission

## Problem

After [stalls.md](stalls.md), `sleeping-overload.toml` missed two targets: 99% of the refusals within 2 s, and 80% of the best goodput in each phase. A review proposed to replace the rate controller with
a share to refuse, as in RFC 7339, if its bugs were not the whole cause.

I traced every limiter four times a second, and the state of each caller that got a late refusal. The runs are shortened copies of the workload, on a machine whose other CPUs were busy. Its speed varied by
a fifth between runs, and each row is one run, so only the traces separate the causes. Runs in which the simulator fell behind are marked with an asterisk.

## Causes

| Cause | Evidence |
| --- | --- |
| The delay shows a surge a second late. | After a step from 440 to 1,100 calls a second, the portals' delay stayed at 5 to 13 ms for a second, and was 400 ms after two more. |
| The first estimate was the rate of that second. | A portal that had carried 550 cost units a second started at 1,069. |
| Past about 20 ms, phones retransmit admitted work, which no limiter refuses. | Repeated registrations rose from 60 a second to over 2,000. |
| On full CPUs, the idle delay absorbed the load's own delay. | The small portals held a delay of 25 ms without lowering their rate, while the two large ones stayed 600 ms behind for 8 s. |
| The estimate rose by over 10% a second at a delay of 10 ms. | It went from 569 to 986 in 3 s, and the delay then passed 130 ms. |
| Leaders refused calls that the portals had admitted, as soon as 100 ms into each peak. | 182 refusals at the leaders stood against 247 refused calls in one phase. |
| After a stall, a leader's first estimate was a sixth of its capacity. | It then refused 250 to 640 requests a second for 4 s, at a delay of 1 ms. |
| A caller waited 1.2 s after any refusal of a retransmission. | Over half of one pair's late refusals came 2.3 s after the tap. |

Refusing is cheap. In a profile at ten times the capacity, refused handshakes took under 1% of the CPU besides their packets, and admitted ones 20%.

## Steps

The cells are connected calls a second, and the share of the refusals that came within 2 s.

| Variant, each with those above it | Twice | Five times | Ten times |
| --- | --- | --- | --- |
| Before | 275; 80.6% | 231; 97.6%\* | 239; 99.8%\* |
| The bugs fixed, leaders as a last resort, a cubic increase, and a start at 20 ms on full CPUs | 278; 98.8% | 241; 99.6% | 220; 99.9% |
| Portals drop speculative retransmissions | 285; 84.2% of 19 | 279; 84.7% | 354; 99.9% |
| A start at the surge from the usual rate, a slower idle delay, and the caller's bound of 1.9 s | 229; 99.7% | 280; 99.9% | 278; 100% |
| The same again, twice | 282; 100% and 281; 100% | 286; 99.8% and 354; 100% | 345; 100% and 276; 98.5% |
| Only registrations are dropped, and the increase is cubic only on full CPUs | 277; 96.9% of 351 | 250; 99.8% | 274; 100% |
| Twice the decrease on full CPUs, two runs | 277; 100% and 272; 100% | 348; 99.9% and 277; 100% | 396; 100% and 359; 100% |
| A refused invite's second try has the timeout of a first (the whole workload) | 279; 100% | 399; 99.98% | 405; 99.99% |

This machine carried "twice" the capacity with few refusals in most runs, so the demand bounded that phase's goodput. It was 69% of the best phase's in the last run, in which under 1% of its attempts were refused.
That run had no violation, 99.8% of its pushed attempts rang, and 99.99% of its hang-ups arrived within 5 s. Its slowest login, probably a deferred wake, took 75 s, against 87 s before.

In three pairs side by side\*, the start at 20 ms alone raised the goodput at twice the capacity from 227, 192 and 264 to 275, 263 and 278.

| Tried and dropped | Result |
| --- | --- |
| A third of the increase gain | The delay still peaked at 200 ms every 10 s.\* |
| A low increase gain while the CPUs are full | Any other process can fill them. A low estimate then needed 15 s to recover. |
| A gain that grows with the target, for the leaders | Three times the gain made a login of the backlog model wait 60 s, in place of under 36 s. |
| A foreign delay is adopted after 5 s, whatever the estimate has done | A full uplink's mean backlog rose to 49 ms, against a bound of 40. |
| Admitted calls have three quarters of the capacity, in place of the work | False priorities then took 77 to 79%, and kept a backlog from draining. |

## Other workloads

These are shortened copies, each run once side by side, before the last three steps. The simulator fell behind in at least one phase of the first three pairs.

| Workload | Figure | Before | After |
| --- | --- | --- | --- |
| `overload` | Connected calls a second at 2,000, 4,000 and 8,000 offered | 1,157; 1,152; 1,089 | 1,072; 1,697; 1,498 |
| `isolation-hot-region` | Ring success of the other regions | 98.2% | 100% |
| `isolation-slow-group` | Ring success of the other groups; refusals within 2 s | 100%; 69.9% | 100%; 100% |

With all steps but the last, `jittery-uplinks.toml` refused no call. `thin-uplink-storm.toml` refused 12 calls in its storm against 3, and its slowest login took 31 s against 33.
Once [logins yielded first](bugs/logins-overflowed-the-uplink.md), it refused no call, and that login still took 31 s.

## The share

I did not build it. Its purpose was to reach these targets and to work at 1,000 portals, and the rate does both now. None of the causes above lies in the choice between a rate and a share, and
[an earlier share](admission.md#failed-a-share-in-place-of-a-rate-9a6cc73) lost half of the goodput, because it passes each swing of the offered load on. Two other parts of the proposal are in:
the first hop that knows the bottleneck refuses, and later ones honor that up to a bound.

## What remains

- Nothing tells a caller's portal that the callee's portals are overloaded. On one shared CPU, the large portals can therefore stay behind while the small ones admit calls to their phones.
- Each lighthouse sends another group about 2 calls a second at the design load, which is below the floor of its gate. Such invites are refused only by the callee's leader.
- A waking phone ignores the refusal of an initiation that it has replaced, which it does after 250 ms. Behind a portal that waits 400 ms, it learns of the refusal only from its third or fourth.
