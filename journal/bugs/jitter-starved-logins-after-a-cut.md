# Jitter starved the logins after a cut

- **Found by** an independent tester of overload and cuts (a model).
- **Symptom.** After a cut of 15 s, on an idle uplink with a jitter of 20 ms, the slowest of 2,000 logins took 155 s.
- **Cause.** The relay's pacing took any delay of 10 ms above the lowest round trip for a queue, and that excess includes the jitter. Its rate stayed near the lowest.
  An occasional fast sample kept the delay from counting as a standing queue, and the refusals themselves kept the pacing from ending.
- **Fix.** Only a delay beyond twice the links' jitter lowers the rate. Between 10 ms and that, the rate grows by 5% in an interval instead of 20%.
  The pacing also ends about 30 s after the repair in any case, because a delay that varies slowly is no jitter and no standing queue either. The login that was refused last then retries within the minute.
- **Cost.** A thin uplink's own queue causes jitter. At 250 kbit/s, 4 of 960 calls in 16 runs were late soon after the repair, against none before. Logins that still wait after 30 s
  get the usual share of a full uplink, which made 5 of 60 calls late in one of two runs there. That cost was not measured with `country-cut-share.toml`.
- **Tests.** `TestJitterOfAnIdleUplinkDoesNotDelayLoginsAfterARepair`, `TestLoginsCompleteWithinAMinuteOfARepairDespiteAnIntermittentDelay`, `TestOnlyADelayBeyondTheJitterLowersTheRate`, `TestPacingTimesOutDespiteAnIntermittentQueue`.

| Also tried | Why not |
| --- | --- |
| The full growth below 10 ms plus twice the jitter | On the thin uplink, 4 of 60 calls were late. |
| The full growth below the larger of those two | Up to 5 of 60 calls were late. |
| Ignore the delay that remains at the lowest rate | By then the phones have been told to wait for 15 s. With a jitter of 60 ms, logins took over 42 s instead of about 15. |
