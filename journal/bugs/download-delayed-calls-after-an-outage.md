# A download delayed the waiting calls after an outage

- **Found by** an independent tester of the links (a model). It was a regression of [the fix for the overflow after a repair](retransmissions-sustained-an-overflow.md), and was never released.
- **Symptom.** After a restart of all spines or an outage of 6 s, another flow's queue of 60 to 120 ms delayed the waiting calls by 12 to 26 s, and a tenth of them failed. The routers' own traffic caused no queue.
- **Cause.** After an outage, every waiting message exists only as a retransmission. Links dropped those behind any delay, whoever caused it.
- **Fix.** A link drops retransmissions only while it is congested or overloaded, whatever the outage's duration. In five rounds of the tester's case, the last waiting call rang after 3.9 to 6.4 s, and 1 of 115 failed, as before the regression.
  A variant that remembered an overload for the whole 30 s was rejected: the losses of one download's slow start made it drop 80% of the retransmissions.
- **Cost.** The drops start only with the first losses. In [the second probe](../overflow-after-a-repair.md#the-second-options), with 8 seeds each, 342 calls were late or refused with 20% of global homes, against 235 before this fix and 876 without any drops.
  With 40%, they were 465, against 432 and 1,186. Downloads that overflow the queue cause short overloads, so a link beside one of them still drops about 5% of the retransmissions in the first 20 s, and 10% beside four.
- **Tests.** `internal/core/link/outage_download_test.go`.
