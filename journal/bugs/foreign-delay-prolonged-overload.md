# A foreign delay prolonged an overload without bound

- **Found by** an independent review (a model).
- **Symptom.** A delay of 30 ms that began during an overload still had 96% of the calls refused 100 s after its end.
- **Cause.** A limiter learned the idle delay only before it started, and lowered its rate for as long as the delay exceeded the target.
- **Fix.** A tolerable delay that has lasted for 5 s, and that halving the estimate has not removed, adds to the target. That does not apply while logins wait at any
  portal, whose limiter then raises the shared delay on purpose.
- **Cost.** Such a delay still causes refusals for about 10 s.
- **Tests.** `TestDelayThatBeginsDuringAnOverloadDoesNotProlongRefusals`. `TestStormAtOneLimiterGetsHalfOfASharedBottleneck` now reports the backlog to its limiters, as the routers do.
