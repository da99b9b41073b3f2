# Batching: trading latency for CPU time

## Problem

At the tag `baseline`, four CPUs carried 6,000 to 7,500 of the cost workload's 12,000 calls/s, at 518 to 642 µs
per call. A router answered every few frames at once, and a wake-up costs 50 to 190 µs on this virtual machine
against about 3 µs of work per frame. Two targets pull in opposite directions: a CPU cost near Kamailio's, with
up to 100 ms of delay at p99, and 5 ms at p50 while there is capacity to spare. A call crosses 16 routers before
its ringback, so 5 ms allows no batching at all, and 100 ms allows about 6 ms per router.

## How long to wait

The loop sleeps between iterations with its sockets masked, so that neither it nor the sender pays for a wake-up.
The cost workload with 30,000 phones, routers on four CPUs of an otherwise idle machine, three alternating runs:

| period | free-running (`ad3b9af`): µs per call | p99 ms | aligned (`6e5a9af`): µs per call | p99 ms |
| --- | --- | --- | --- | --- |
| 2 ms | 390, 408, 341 | 301, 360, 99 | 341, 313, 325 | 179, 54, 93 |
| 4 ms | 332, 320, 305 | 114, 80, 67 | 314, 296, 291 | 124, 67, 57 |
| 8 ms | 313, 304, 294 | 117, 111, 103 | 299, 294, 282 | 228, 105, 89 |

- Batching alone halves the cost. Beyond 4 ms it gains little: the slope is about 45 µs per wake-up, and what
  remains is work per frame. I had expected 8 ms to come close to 200 µs.
- "Aligned" wakes all routers of a level at the same instants of the machine's clock, and adjacent levels half a
  period apart. It was cheaper in all nine pairs, by 3 to 23%. The likely cause is that one timer interrupt and one exit
  from idle serve several routers.
- A short period can be worse than none. At 500 calls/s, 0.5 ms cost 3,792 µs per call against 3,105 (single runs on
  a busy machine), because most pauses collect nothing and add a timer wake-up. The loop therefore pauses only if
  its last wait for input was short.

## When to wait

| signal | verdict |
| --- | --- |
| The router's own frame rate | Not built. It would delay a router that has a CPU to itself, and would not help the full topology on one machine, where 1,219 routers see a few hundred frames per second each and still exhaust the CPUs. |
| The router's queueing delay | Not built. Waking from idle on this machine takes about as long as the run queue does at 60% load, so the signal cannot tell the two apart. |
| Utilization of the CPUs that the router may use, from `/proc/stat` | Chosen. It measures the thing that batching buys, and all routers on those CPUs see the same value and move together. |

The period is zero until utilization passes 80%, and then doubles from 0.75 ms to at most 24 ms, one step per
250 ms, with hysteresis. The pause is subtracted from the queueing delay, or admission control would refuse calls
because of it.

The first ladder started at 1.5 ms and climbed while utilization exceeded 55 to 60%. With the simulator on the same 32
CPUs it reached 6 ms at 16,000 calls/s (p50 47 to 50 ms), although the routers used only 4.4 cores: the load was the
phones'. The thresholds are higher now. The weakness remains that any other process that fills the CPUs makes
routers batch, and that a cgroup CPU quota is invisible in `/proc/stat`; under a quota, batches grow only by waiting.

A background job made every router batch for 24 ms and turned the lighthouses' workers off, although it would have yielded its CPU. The user time of niced tasks therefore counts as idle, unless the router is niced too.
A job that is only slightly niced, or is in another cgroup, yields less than that assumes; batches then grow by waiting. The kernel counts a task with `SCHED_IDLE` and a nice value of 0 as ordinary user time, so that case is still open.

## Batching with spare CPUs

On wide-area links a ring takes 700 ms or more, so the target of 5 ms no longer helps anyone, and lightly loaded routers spend most of their CPU time on wake-ups.
The commit "Compare batching on machines that have spare CPUs" sets a minimum period during one run. The workload was two regions of `handsets.toml` at their usual load
(240 calls/s), with two rounds of 6 s for each variant. Every call rang in time in all of them. A ring that wakes its callee crosses about 28 routers, of which 6 are portals.

| Minimum period | Portals, ms of CPU per attempt | All levels | Computed delay per ring |
| --- | --- | --- | --- |
| None | 4.3, 4.2 | 9.1, 8.7 | |
| **6 ms at portals** | 2.4, 2.3 | 7.2, 7.1 | 18 ms |
| 12 ms at portals | 1.9, 1.9 | 6.6, 6.5 | 36 ms |
| 3 ms everywhere | 3.4, 3.4 | 7.8, 8.4 | 42 ms |
| 6 ms everywhere | 2.5, 2.3 | 5.9, 5.5 | 84 ms |

The calls that miss their limit in a crash are 0.1 to 0.3 s late, so delay costs ring success, and CPU time that is spare costs little. The second row gains most for its delay.
With 16,000 idle phones on two portals, it took their CPU time in 25 s from 1.63 s to 1.21 (b33afc4: 1.86), in one run side by side.

## Sleeping without the runtime's help

A raw `nanosleep` holds the process's only processor, so other goroutines would need the runtime's monitor thread to
preempt it. Parking in the runtime's poller wakes a thread for every packet. The loop therefore parks on a second
epoll descriptor, the gate, which holds the timer and the sockets' epoll descriptor; a pause masks the latter.
