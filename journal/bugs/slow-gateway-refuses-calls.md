# One slow push gateway made its lighthouses refuse half of all calls

- **Found by** an independent tester of the system's limits (a model).
- **Symptom.** One of two gateways ran for 10 ms of every 200 ms, and the other was idle. 30 to 46% of the calls rang in time, and 40 to 60% were refused as `push_backlog`. A dead gateway did no harm.
- **Cause.** A gateway counted as up while it sent any reply, however old the request. It kept its share of new pushes, and its unread requests filled the window of all gateways.
- **Fix.** A leader measures each gateway's delay and unread requests, and selects by them. A request has a deadline, after which it moves, and the first gateway drops it. See [choosing a gateway](../choosing-a-gateway.md).
- **Cost.** A request has 12 more bytes, and a reply 6, in optional fields. A gateway of the previous release ignores them: it is avoided only by its unread requests and timeouts, and may send a moved push a second time.
- **Tests.** `TestStarvedGatewayBesideAnIdleOneCausesNoRefusal`, `TestSlowGatewaysDelayFewPushes`, `TestLateRequestStartsNoPushAndStillGetsAKnownStatus`.
