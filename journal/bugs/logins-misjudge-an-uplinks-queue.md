# Logins starved behind another flow's queue, and overflowed their own

- **Found by** an independent tester of clients' records (a model): beside a download that pauses for 0.5 s in every 5.5 s, the slowest of 2,000 logins took over 150 s on an idle uplink.
  The developers found the opposite fault with the scenario for it. Logins still overflowed an uplink that calls filled to 90%, as in [the ninth of the crisis](../crisis-with-slow-machines.md).
- **Cause.** The gate never tested whether logins caused the queue. Each pause reset the links' test for a standing queue, so logins kept 5% of the few calls' cost.
  On a full uplink it did not really refuse them: the limiter's rate needs 7 s to fall, its floor can exceed a gate's whole load, and 5% of the cost is about 9% of the bytes. Their own queue then lasted for 9 s, and counted as standing.
- **Fix.** While no call is refused, a queue of over 40 ms refuses every login. If the queue then does not fall by 20 ms within 2 s, its length is another flow's, and the gate subtracts it for 10 s.

  | Calls, logins a second; uplink | 46, 20; 960 kbit/s | 44, 30; 930 | 42, 30; 900 | 46, 12; 930 | 10, 60; idle, with the download |
  | --- | --- | --- | --- | --- | --- |
  | | Late or refused calls of about 3,100 | | | | Slowest login |
  | Before | 549 | 533 | 333 | 353 | 60 s |
  | Only the subtraction | 549 | 546 | 466 | 375 | 12 s |
  | Also the refusal, beyond 5% | 457 | 718 | 433 | 436 | 19 s |
  | The refusal of all, at the subtraction's own threshold | 8 | 294 | 241 | 433 | 8 s |
  | The fall counted from the queue's peak (chosen) | 0 | 6 | 11 | 188 | 17 s |

  Each cell is one run in virtual time with one seed, and these are the cases on which I worked. With six seeds, the first test below had 12 to 28% of late calls before and at most 0.04% after. The second had logins of 49 to 60 s before and 6 to 17 s after.
- **Tried and dropped.** A gate ignores links that lose over 8%, and so sees no queue in a full overflow. Counting them changed only one of nine cases by more than 2%. A rule for loss between 5 and 8% would hardly ever apply.
- **Cost.** Logins get only what the calls leave. The slowest of the first test took 33 to 35 s, against 13 to 24 s. For up to 10 s after a download has ended, they may fill the queue that it had.
- **Not fixed.** Calls that take over about 95% of an uplink still overflow it, as in the fourth column.
- **Tests.** `TestLoginsDoNotOverflowAnUplinkThatCallsNearlyFill`, `TestIntermittentDownloadDoesNotStarveLoginsOnAnIdleUplink`.
  An earlier test expected 5% behind a queue of constant length, which is the first fault. `TestLoginsWaitBehindALongQueueThatTheirRefusalDrains` replaces it, and expects none.
