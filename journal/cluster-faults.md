# Faults from outside, without root

## Problem

The simulator must kill, pause, partition, wipe and restore real routers, and delay the backbone. Routers may hold no
fault hooks, users have no root, and two clusters must run side by side.

## Partitions and delay

| Option | Verdict |
| --- | --- |
| nftables and netem | Need root. The development kernel also lacks netem. |
| User and network namespaces | Often disabled, and the simulated phones would have to live in them too. |
| SIGSTOP as a stand-in | A partitioned router keeps running on stale state, which is the case that leases exist for. |
| **A TCP proxy in the supervising process** | Chosen. Each router dials from its own loopback address, so the proxy knows both ends. |

The proxy holds bytes and closes, and delivers them on recovery, as TCP's retransmission would. Closing the connections
would be easier, and would test the wrong thing: a closed link fails over at once, a silent one only after a timeout.
Two differences from a real partition remain. The sender's kernel gets its acknowledgments, so only the link protocol
can notice. And a portal's UDP is not cut, so phones see a portal that answers but leads nowhere.

Proxies cost CPU and two descriptors for each link, so they exist only when a workload asks. The full topology has
10,455 links, and a partition on it needs more than a limit of 20,000 open files allows. That is refused at the start,
with the number.

## Ending every child

`Pdeathsig` fires when the forking thread exits, not its process, and Go ends a thread whose goroutine exits while
locked. One locked goroutine therefore forks every router, and lives as long as the cluster. It also carries the CPU
affinity, which a child inherits before its runtime counts processors.

## Accounting

`/proc/PID/stat` counts 10 ms ticks. Over 1,219 mostly idle processes that rounding is seconds of CPU time in each
phase. The cluster reads each process's CPU clock, in nanoseconds, and adds the final usage of earlier runs. It waits
for an exit with `WNOWAIT` and reaps under a lock, so that no reading falls between a process's last sample and its total.

## Start-up

Single runs on a shared 32-core machine with a load average of up to 110, keys and fsyncs included: `small` was ready in
0.4 s, `medium` in 0.9 s and `full` in 10.7 s.
