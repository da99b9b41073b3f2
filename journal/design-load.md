# Carrying the design load

The figures are in `docs/performance.md`. This entry holds the choices behind them and what went wrong.

## The layout on separate machines

Shards divide identities at random, not by country, so no phone machine is near "its" portals. Putting the phones at the routers'
sites would have added 40 ms to three quarters of the access links, on top of the workload's own delay. They got a site of their own
with no delay to the others, which also keeps the bound on clock skew at a few milliseconds, so the checker orders almost everything.

Each machine runs one level. For the power-loss test this is essential: if portals lose power with the lighthouses, every phone
registers again and a lost binding is repaired before the roll call can find it. `mist cluster generate` gained `HOST=LEVEL` for it.
The first plan's loss of all three lighthouse machines slipped past the end of the load, so a second run repeated it at 1,000 roams/s.

## Across four sites

The first run missed no attempt, but its p99 was 1,013 ms. The 99th percentile is an attempt that lost one packet, so it is the first
timeout plus a slow round trip; `phone-retransmission.md` has the change that brought it to 969 ms. The round trip exceeds either
timeout, so nearly every invite is sent twice there.

The ramp was limited by the test bed before any router process. I sized the phones' machines from the simulator's own cost (0.85 ms per
call), and underestimated the tunnels, which took 40 to 55 of their 132 vCPUs and two thirds of the routers' busy time. A ramp to
60,000 calls/s needs about twice the phone machines and a real network.

## On one machine

| Attempt | Result |
| --- | --- |
| 600,000 phones, before routers batched | The simulator collapsed (`simulator-scheduling.md`). |
| 3,000,000 phones beside six fuzzers at niceness 19 | 2,500 registrations/s with 17% of the CPUs idle and up to 67 runnable threads on one CPU. The likely cause is that the kernel groups processes by session, so niceness gave the fuzzers no lower share. |
| The same, with the run's scheduling group favored | 10,500 registrations/s at first, and about 1,900 of 12,000 calls/s rang. It hit a 10-minute limit in the drain, so it was not checked. |
| One quarter of the load | No miss in 242,155 attempts, on 23 cores. |
| 0.4 of the load | Fine until the storm. Then 76,182 of its 80,000 logins waited until the calls stopped, and 31 hang-ups took over 60 s. |

In the last row, about 50 logins/s completed in the region while 98% of calls were still admitted. My unconfirmed
reading is that the shortage of CPU is machine-wide, so refusing does not lower a portal's delay and its limiter falls to its floor of
100 calls/s. That covers the portal's invites, but a small part of a storm, and a roaming phone cannot hear a hang-up until it has
attached and registered again.

Preferring the handshakes of roams and of logins that have started (4e76369) removed the late hang-ups: a second run had no violation.
It did not help the storm. 70,643 registrations still waited for the drain, and the worst window fell from 97.7% to 92.1%. That run also
had the 350 ms retransmission, and the two effects were not separated. A storm on a saturated machine remains an open defect.
