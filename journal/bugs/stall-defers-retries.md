# An idle gateway that stalled deferred the retries of failed pushes

- **Found by** an independent tester of the core (a model), in a change that was never released.
- **Symptom.** The only gateway ran for 30 ms of every 430 ms, and the push service failed each subscription's first request. The first accepted push took 13 s at the median instead of 1.1 s, and 11 of 30 calls got none.
- **Cause.** A gateway [deferred a retry](failing-service-fills-gateways.md) that had waited 50 ms in its socket, also if the process had not run meanwhile.
- **Fix.** The gateway must also have worked for 50 ms since its socket was last empty. Each interval between two reads counts for at most 5 ms. A gateway that empties its socket between its stalls so defers nothing.
  Clearing the retry flag at each scheduled push would have left the first 3 s, and would have let a failing service's repetitions fill the gateways again.
- **Cost.** One more lock for each datagram. A gateway that stalls and also has a standing queue needs 50 ms of running time before it defers retries.
- **Tests.** `TestStallOfAnIdleGatewayDefersNoRetry`.
