# Stalls, jitter and the start of a limiter

## Problem

Routers refused calls although they had spare capacity: for seconds after a stall, in one burst at a regional leader, and at the start of a surge on a nearly idle uplink.
Under real overload with sleeping phones, the goodput varied between 70 and 100% of its best. I traced every limiter at each interval of 50 ms, and found five causes.

| Cause | Evidence |
| --- | --- |
| Two intervals of high delay started a limiter. Its test for a draining backlog looked within one interval, but the reported delay rises for 100 ms or more after a stall. | In a queue model at 70% of the capacity, a stall of 500 ms refused 530 to 770 ms of calls. |
| The first capacity estimate divided by the growth of the delay, and a stall's jump looked like a load of five times the capacity. | The same model. With that growth capped, a real portal still started at 172 under a load of 450. |
| In a surge, one interval above the *target* was enough, and any burst was a surge. | A relay started at a path delay of 21 ms. In virtual time, 30 ms of jitter on an idle uplink refused 42 of 1,000 calls. |
| Once started, a limiter held its target, although it tolerates 50 ms more. A delay that no load caused then drove its rate to the floor. | With 30 ms of such delay, the model refused 90% of half its capacity for good. |
| The estimate rose by up to 15% per interval, but most work of a sleeping phone's call follows its admission by seconds. | With the new start, a real portal's estimate swung between 50 and 1,000 within 4 s, around a true value of about 300. |

## The start

The model is `stall_test.go`: a portal and a leader, each of which may stall, and whose delays are reported late. The cells are milliseconds of calls refused for each stall of 500 ms.
*Steal* is the share of calls refused while each router loses a sixth of its time, in stalls of 60 ms on average.

| Rule | At 50% of the capacity | At 85% | Steal, at 70% | Longest wait after a step from 85% to twice the capacity |
| --- | --- | --- | --- | --- |
| Before | 343 to 546 | 743 to 971 | 19.9% | 161 ms |
| The delay has not drained for 300 ms | 0 | 442 to 730 | 19.5% | 466 ms |
| The same for 1 s, or at once in a surge (chosen) | 0 | 0 | 0 | 323 ms |

300 ms are too few, because a stalled router passes its backlog on in one burst, and the wait behind it then *rises* for about as long as the stall lasted.
A surge is a rate over 0.5 s of 1.5 times that over 3 s, which continues in the next interval. A backlog only makes up for the gap before it, so it is none.

**The same rule everywhere failed twice.** An uplink's buffer is 200 ms, so after 1 s a link test delivered 52% of the admitted frames in place of 91%. On one shared CPU, in three runs beside the old code under heavy
steal, 900 to 2,600 refusals at twice the capacity took over 2 s, against 90 to 120. A full CPU drains nothing, and retransmissions add to its backlog. Both therefore keep the 100 ms.
I later gave spines and leaders the same hint, because a leader's delay there rose to 1.5 s in a sawtooth that looked like draining. One run on each side showed no gain from that.

| Tried and dropped | Result |
| --- | --- |
| A limiter that has started ignores spikes until they stand | Four more tests of real overload failed, and steal still refused 13%. |
| A link subtracts its jitter from the path's delay | It hid a real queue of 1.5 ms, and was not needed once a surge required an intolerable delay. |
| A limiter learns the idle delay when halving its rate has no effect | It ended the refusals for 30 ms of foreign delay, but cut a storm's logins from half of a shared bottleneck to a third. The other portals must yield to exactly such a delay. |
| A floor at the rate that was just carried, for every limiter | Not built. It must be withdrawn when the capacity falls, and each way of restoring it overloads a full CPU periodically. |
| A phone repeats a refused call within its 2 s | Not built. With the false starts gone it would only add load to real overloads. |

A limiter now adds to its target the delay that it saw *before* it started. A relay refuses for one overloaded home with a limiter of its own, because that of the uplink starts early.
With a target of 16 ms, that limiter refused 10 to 45% of a home's calls for 96 s on nearly full CPUs. Its target is now 50 ms. No run has repeated that case.

## The gains

The model is `sleeping_test.go`: six portals on one CPU that carries 300 calls a second, of whose work two thirds come 0.5 to 9 s late. The cells are admitted calls a second, as means of eight seeds, with the new start.

| Increase and decrease per interval | At twice the capacity | Five times | Ten times | Time with over 150 ms of backlog, at ten times |
| --- | --- | --- | --- | --- |
| 3% with a cubic term, and 3% | 255 | 189 | 163 | 61% |
| 3% and 3% | 271 | 249 | 221 | 0.5% |
| 1% and 3% | 271 | 266 | 237 | 0 |
| 1.5% that accelerates, and 0.75% (chosen) | 291 | 275 | 248 | 0.1% |

The old start with the old gains admitted 263 and 252 in the first two phases of one seed, so the model overstates what the old code lost. A lower bound at 80% of the recent rate gained about as much as the slower decrease, and needs more state.

The slow increase had a price that I missed at first. After the repair of a cut, a ninth of a country refused calls for 20 s at two thirds of its uplink, because each sample of jitter ended the acceleration.

| Seconds of refusals after the backlog, in `recovery_test.go` | Mean jitter of 2 ms | 6 ms | 10 ms |
| --- | --- | --- | --- |
| The old gains | 3.1 | 4.7 | 49.7 |
| The new gains | 5.3 | 15.4 | 25.2 |
| Those, and no decrease while the rate is at its floor | 4.6 | 10.7 | 17.5 |
| The new gains, and jitter only slows the acceleration (chosen) | 5.3 | 6.2 | 8.5 |

On a full uplink of 1 Mbit/s in virtual time, six surges rang 3,090 calls against 2,736, and no admitted attempt failed. The two steepest lost 610 to 630 KB in the network at their start, against 100 to 180.

## The logins' share of an uplink

A copy of `field-wan.toml` at 20 Mbit/s, with a quarter of its largest region behind 5 Mbit/s, ran once with each share.

| Share | Slowest login | Calls refused in the storm, of 28,000 |
| --- | --- | --- |
| 20% | 62 s | 4,008 |
| 30% (chosen) | 40 s | 4,215 |

The logins need the same bytes either way, so a larger share only moves the refusals. I had planned a share that grows with the logins' wait, which this made unnecessary.

## Stalls of real processes

24 routers carried 300 or 400 calls a second between sleeping phones. SIGSTOP stopped all of them, and then all lighthouses, for 100, 250 and 500 ms. For another 13 s, three groups of them each lost a fifth of their time.

| Host | Refused attempts, before | After |
| --- | --- | --- |
| Idle, three pairs side by side (0c496647) | 0; 0; 58 of 28,000 | 0; 0; 0 |
| About 30% steal, one run each in turn (f2d4f9a6) | 1,495 of 21,000 | 314 |

So single stalls seldom misled the old code on an idle host either. They did where the CPUs had little to spare.

## The gates

[performance.md](../docs/performance.md#overload) has three valid runs of each workload. **`sleeping-overload.toml` misses three gates, and is worse than before at the step to twice the capacity.**

| Figure | Before, two valid runs | After, three |
| --- | --- | --- |
| Refusals within 2 s, at twice the capacity | 95.9; 98.9% | 87.0; 85.7; 87.7% |
| Goodput at twice the capacity, of the best phase's | 93; 100% | 76; 73; 100% |
| Goodput at ten times | 95; 70% | 68; 64; 77% |

The two sets did not alternate. The model's gain in goodput therefore did not appear on real processes. Two shortened runs of earlier steps, which had 86 and 80% at ten times and 95% of the refusals in time, had misled me.
The likely cause at the step is that the first phase no longer starts the limiters, that the pacer needs some samples to find the CPUs full, and that the estimate then falls by at most 2.25% per interval.
In a trace, a portal kept an estimate of 450 to 490 for 3 s after the step, where about 300 was right. I would next try the old decrease of 3% on full CPUs alone, and alternate it with this code.

One run had one `unreachable`: an attempt of the roll call, in which about a tenth of the attempts were repeated, timed out after 15.8 s. Its callee got the report 4.7 s later.

Three earlier runs of each, on 0c496647, met 800 s of steal. `sleeping-overload.toml` connected 87 to 95 calls a second at ten times, and was stopped before its check. In `thin-uplink-storm.toml` the simulator fell behind,
the worst windows were 3 to 18%, and logins took 47 to 84 s. One of those runs had 3 violations, whose kind my script did not keep.

## What remains

- A capacity that falls without a surge is noticed after 1 s. In the model, a leader that became four times too slow delayed calls by up to 3.9 s once, against 1.4 s.
- A foreign delay of 16 to 66 ms that begins during an overload still holds a limiter far below the capacity for as long as it lasts.
- At 85% of the capacity, the model's steal leaves no slack, and a fifth of the calls were refused.
- On one shared CPU, the scheduler gives a leader no more time than an idle portal. Its delay then jumps past 1 s while the portals see little, and it refuses calls that they have admitted. The late refusals and the dips in goodput coincide with those seconds.
