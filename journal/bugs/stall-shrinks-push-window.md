# A stall of a leader or a gateway refused calls although the gateways were idle

- **Found by** a benchmark on a host with much stolen time, which refused 2.7% of the calls beside one starved gateway. That run was not traced, so this cause comes from the queueing model in `fleet_test.go`.
- **Symptom.** In the model, calls were refused as `push_backlog` at a fifth of the healthy gateway's capacity, whether the other gateway was starved or stopped.
- **Cause.** A leader compared its unread requests with those that the gateways had read in the current or the previous second. Below capacity that count is only the load. A stall lowered it just when its burst arrived, so a stall of about 500 ms could look like a queue of 1 s.
- **Fix.** The refusal uses the best of the last 5 seconds. That includes a second without a stall, or one in which the gateways have caught up. The choice of a gateway still uses the last two.
- **Cost.** If gateways fail during an overload, the queue keeps its earlier length for 5 s instead of 2 s. Stalls that add up to over 1 s can still refuse calls, as any queue of that length does.
- **Tests.** `TestBurstAfterAStallOfTheLeaderIsNoOverload`, `TestWindowForgetsAnEarlierRate`.

The table has the refused shares of 27,000 calls at 450 a second, beside a starved gateway. The stalls have random lengths, with 1 s between them on average.

| Longest stall | Best of 2 s | **Best of 5 s** | Best of 10 s |
| --- | --- | --- | --- |
| 500 ms, leader and healthy gateway | 0.6% | 0 | 0 |
| 800 ms, healthy gateway | 1.4% | 0 | 0 |
| 800 ms, leader | 1.2% | 0 | 0 |
| 800 ms, both | 7.4% | 0.7% | 0.3% |
