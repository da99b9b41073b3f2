# A link stayed throttled on a longer, lossy route

- **Found by** an independent tester of the routers (a model).
- **Symptom.** A route became 40% longer with 2% loss, after 5 s of 40% loss. Five minutes later 15% of the region's calls rang, on unlimited capacity.
- **Cause.** The burst started the rate limiter. While limited, the base round trip rose by only 1/64 of its excess in 3 s, so the longer route counted as another
  flow's queue, and each random loss cut the rate again. Heavy random loss did the same without a longer route.
- **Fix.** `limitReview` ends a limit that has no effect. If the round trip has been steady for 5.4 s, and either exceeds the base or comes with over 10% loss, the
  link takes it as its base and sends freely. A real overload limits it again after 1.8 s.
- **Failed attempts.** Accepting the lowest round trip of 10 s, steady or not, gave one link 2.12 times its share beside four Reno flows. Ending the limit at 5% loss,
  counted from the overload on, cut a policed uplink's payload to 54%, because the overload's own losses ended the next limit.
- **Cost.** The link is still limited for those seconds. By reading, a full uplink that also loses over 10% at random is now overloaded for about 2 s in every 8.
- **Test.** `TestRateDoesNotDependOnEarlierConditions` in `internal/core/link` runs 32 seeded sequences of delay, loss and capacity at two loads. Without the fix 14 of the 64 fail.
