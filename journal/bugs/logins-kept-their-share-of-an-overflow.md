# Logins still overflowed the uplink after they had been told to yield

- **Found by** the developers, in the ninth of the crisis with a tenth of its routers starved. With [the first fix](logins-overflowed-the-uplink.md), its worst window was 96.3%, at the storm's peak, although no login waited over 15 s.
- **Method.** A scenario in virtual time put 40 to 46 calls a second between sleeping phones on an uplink of 1 Mbit/s, which they fill to 85 to 97%. Logins rose to 8 to 30 a second over 35 s, and then ended.
- **Causes.**
  1. Every limiter admitted 15 logins a second whatever the delay. A region has a gate for each relay and spine group, so that was 90 of the ninth's 222 a second.
  2. The logins' share grew from their first refusal.
  3. The calls of a steady load pass a queue in the network, so they made no room for that share. Once the queue passed 100 ms, retransmissions raised the offered load to 1.6 times the capacity, also after the logins had ended.
- **Fix.** An uplink's limiters have no floor for logins. Their share starts to grow after 20 s, and applies only while the queue is under 40 ms or another flow's.

  | Late calls of 3,000 to 3,200; slowest login | 46 calls, 8 logins | 46, 12 | 44, 16 | 42, 20 | 40, 30 |
  | --- | --- | --- | --- | --- | --- |
  | Before | 1,036; 26 s | 1,224; 43 s | 816; 62 s | 546; 57 s | 0; 71 s |
  | Without the floor | 742; 17 s | 549; 36 s | 723; 49 s | | 0; 65 s |
  | Also the later share | 145; 30 s | 262; 49 s | 526; 57 s | 0; 60 s | 0; 58 s |
  | Also the bound of 40 ms | 0; 32 s | 1; 60 s | 0; 64 s | 0; 71 s | 0; 67 s |

  Each cell is one run with the same seed, and these are the cases on which I worked. The first two changes only postponed the overflow, and the ninth showed that too: it began at 150 s in place of 146 s, and was worse.
- **Cost.** Logins get only what the calls leave. Where that is too little, they pass their 60 s, as in three of the five cases. Before, two did, and the calls failed as well.
- **Wrong guess.** I suspected that links took the limiter's own queue for another flow's. The trace showed that only after the overflow.
- **Not fixed.** Calls that alone creep past the capacity still overflow the uplink, because they count as a steady load.
- **Tests.** `TestLoginsWaitBehindALongQueueThatTheirRefusalDrains`, since [the next fix](logins-misjudge-an-uplinks-queue.md).
