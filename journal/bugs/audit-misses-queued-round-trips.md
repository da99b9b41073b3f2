# The audit missed leaked round trips on a loaded machine

- **Found by** a developer (a model), when `TestPlantedCallTracesAreFound` failed once beside other tests.
- **Symptom.** The audit did not report `lighthouse memory: round trips` for routers with that planted leak.
- **Cause.** It accepted a deadline and an arrival time only if they gave the caller's delay plus at most 60 ms. Each caller gave one such pair, from its first invite,
  and all dial at once. The excess was 24 to 34 ms without added load, and 30 to 85 ms beside 24 busy loops on 3 CPUs. The failure itself did not recur.
- **Fix.** Queueing delays the arrival but not the deadline. A longer round trip, of up to 1 s, now counts if its deadline is that of the caller's first invite.
- **Rejected.** A wider limit for all pairs would also match more unrelated times.
- **Test.** `TestRoundTripIsFoundDespiteQueueing` fails without the fix.
