# A starved router began to refuse after 10 s

- **Found by** an independent review (a model).
- **Symptom.** Behind a delay of 800 ms, the first refusal came after 1.1 s if the router ran every millisecond, and after 10.5 s if it ran every 500 ms.
  When a leader lost three quarters of its capacity, admitted calls waited for up to 4 s.
- **Cause.** The detector added 50 ms for each interval, however long that had been, and the gains were per interval too. It also waited a whole second
  for a delay that no tolerated stall can cause.
- **Fix.** Both use the elapsed time. A gap between requests counts only for as long as the next request has waited, so sparse requests prove nothing.
  A delay above 1 s may stand for 300 ms. The first estimate is at least the rate that was carried before the delay rose, because a stall leaves the recent rate near zero.
- **Cost.** Two stalls of 500 ms with no recovery between them now count as an overload.
- **Tests.** `TestStarvedRouterDetectsAnOverloadInTime`, `TestLossOfCapacityDelaysNoAdmittedCallBeyondTheTarget`, `TestStallDoesNotLowerTheFirstEstimate`.
