# A link stayed throttled on a longer, lossy route

- **Found by** an independent tester of the routers (a model).
- **Symptom.** A route became 40% longer with 2% loss, after 5 s of 40% loss. Five minutes later 15% of the region's calls rang, on unlimited capacity.
- **Cause.** The burst started the rate limiter. While limited, the base round trip rose by only 1/64 of its excess in 3 s, so the longer route counted as another
  flow's queue, and each random loss cut the rate again. Heavy random loss did the same without a longer route.
- **Fix.** `limitReview` ends a limit that has no effect. If the round trip has been steady for 5.4 s, and exceeds the base, the
  link takes it as its base and sends freely. So it did at over 10% loss. A real overload limits it again after 1.8 s.
- **Failed attempts.** Accepting the lowest round trip of 10 s, steady or not, gave one link 2.12 times its share beside four Reno flows. Ending the limit at 5% loss,
  counted from the overload on, cut a policed uplink's payload to 54%, because the overload's own losses ended the next limit.
- **A bug in that fix.** Heavy loss ended the limit of a full link every 8 s. With twice the capacity offered and 20% loss, its payload fell to 30% of the capacity behind a
  queue, and 33% behind a policer. The limiter now first learns to tolerate the measured loss. It ends only if it has then passed the rate of its last overflow and seen no queue for 15 s, and at most
  once in 30 s. The same runs give about 60% and 48% (`TestFullLossyUplinkKeepsItsLimit`). The interval alone gave 44% behind the queue, and learning alone left one sequence throttled.
- **A second cause.** A search of 500 more cases found links that stayed slow without any loss. A slow link has one or two samples in a round, and took their jitter for a queue.
  Such rounds now get a wider allowance. The same allowance for all rounds upset the classes' shares behind a small buffer.
- **Cost.** The link is still limited for those seconds. In 7 of 1,000 further cases it needed between 40 and 100 s to regain its rate; before these two changes 16 had not regained it after 40 s.
- **Test.** `TestRateDoesNotDependOnEarlierConditions` in `internal/core/link` runs 32 seeded sequences of delay, loss and capacity at two loads. Without the fix 14 of the 64 fail.
- **What remained,** until [a later fix](longer-lossy-route.md). On real processes, the round trips of an unlimited uplink rose from 160 to 200 ms, with 15% random loss. In the next 20 s only 25 to 42% of 100 calls a second rang within 2 s. In the 20 s after that, it was 98 and 85% at 42c8ca2a,
  74% at a1934f90, and 62 to 94% in seven runs of later code, all on a loaded machine. With the longer route from the start it was 99.4%. I suspected that an unthrottled link adds an excess under 50 ms to its base too slowly, by an eighth every 3 s.
  Adding it at once gave 90, 84 and 97%, beside 94, 88 and 63% without that change, and did not improve the first 20 s. That shows no clear gain, and it would weaken admission, so it was not kept.
