# A longer, lossy route counted as a full queue

- **Found by** an independent tester of the routers (a model). It is what remained of [an earlier bug](link-stays-throttled.md).
- **Symptom.** An uplink's route became 25% longer and lost 15% of its packets. For 20 s about 30% of the calls rang in time, on unlimited capacity.
- **Cause.** Behind a queue, a loss of 10% counts as an overload. The base round trip follows a longer route only after seconds, so its excess counted as that queue.
- **Fix.** A slight overload builds its queue over many samples, and a route changes in one step for each direction. The link discounts twice the largest step that has lasted. A steep overload can look the same,
  but it passes the loss of 30%, which needs no queue. [link-varying-delay.md](../link-varying-delay.md#a-longer-route) has the variants.
- **Cost.** A steep overload is detected up to one round later, and a slight one behind a buffer of 40 ms about a second later.
- **Tests.** `TestSpareCapacityIsKeptOnALongerRouteWithLoss`, and `TestQueueOfASlightOverloadIsNoLongerRoute` for the other direction.
- **What remains.** A route whose delay grows slowly, and that loses over 10% meanwhile, still counts as a queue. One of eight real runs with a sudden change also rang only 56%, which I did not trace.
