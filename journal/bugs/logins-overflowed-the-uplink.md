# The logins of a storm overflowed a nearly full uplink

- **Found by** a run of the crisis at a ninth of its size.
- **Symptom.** At the storm's peak, calls across the uplink were late for 10 s with almost no refusal. The uplink then collapsed, and 2,664 calls were refused in the next 10 s.
- **Cause.** A queue in the network may be another flow's, so it refused neither the logins within their share of 30% nor the calls of a steady load. By their costs, the storm's logins are within that share,
  so nothing yielded until the links had a backlog. A model of the relay shows this, and the run's counters fit it.
- **Fix.** The logins' share starts at 5%, and grows to the whole in 40 s of refusals, or sooner with a long queue. A standing queue gives it to them at once.
- **Cost.** In the model, an excess of 8% for 25 s made the slowest login wait 30 s. A download can defer logins for the 9 to 12 s until its queue counts as standing.
  `TestCallsGetMostOfAFullUplinkAndLoginsTheirShare` now measures the share after those 40 s.
- **Tests.** `TestLoginsWithinTheirShareYieldToCallsAtThePeakOfAStorm`.
