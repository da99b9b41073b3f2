# The retries for one failing push service filled the gateways

- **Found by** an independent tester of the system's limits (a model), who read it in the code.
- **Symptom.** Two real gateways with one CPU each got 2,000 first pushes a second, half of them for a service that answered 503. Up to 9% of the calls were refused as `push_backlog`.
  The other service's pushes waited 0.4 to 0.6 s at the median, and 1% of them over 6 s. The failing service got 7,000 requests a second, which was all that the gateways could send.
- **Cause.** A leader retries a failed push 14 times, and more often while its caller waits. Each retry cost as much as a first push, and stood in the same queue.
- **Fix.** A request says whether it is a retry. A gateway fails a retry unopened if it has waited 50 ms [behind other requests](stall-defers-retries.md). That alone ended the refusals, but once repetitions were cheap the service got 15,000 requests a second.
  Each service therefore also has a budget of retries, which each first try and each accepted message refills by one. Now none is refused, the median wait is 3 to 6 ms, and the service gets 2,000 requests a second.
  A circuit breaker for first tries would have let one member's failing endpoints stop a whole service.
- **Cost.** While all gateways are overloaded, a push that has failed once waits until they are not, or until another call to that phone. A gateway learns that a push has failed elsewhere. The leader still sends every retry.
- **Tests.** `TestFailingServiceDelaysNoOtherAndCausesNoRefusal`, `TestRetryIsDeferredWhileTheGatewayHasAQueue`, `TestFailingServiceGetsOneRetryForEachFirstTry`.
