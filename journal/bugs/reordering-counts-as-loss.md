# Heavy reordering of a busy link counted as loss

- **Found by** a developer (a model), in a run with 120 ms of jitter on ample uplinks.
- **Symptom.** At 800 calls a second, 69% rang in time and 246 were refused. In virtual time, six links delivered half of their 25 Mbit/s on an uplink of 150, also for 12 s after the jitter had ended.
- **Cause.** An acknowledgment has four ranges, and took the highest ones that had changed. Under reordering those change with every packet, so a late packet was never acknowledged. The sender repaired it, and over 30% of such losses limited its rate.
- **Fix.** Each change of a range is reported once, the lowest first, before any repetition. The same links deliver everything, also at 80 Mbit/s. At 10 Mbit/s they send 1.14 bytes for each byte of payload, in place of 1.27.
- **Failed attempt.** Always reporting the lowest ranges delayed repairs under real loss, because their repetitions crowded out the newer ones.
- **Cost.** None was measured. The packet's format is unchanged.
- **Test.** `TestHeavyReorderingOfABusyLinkIsNoLoss`.
