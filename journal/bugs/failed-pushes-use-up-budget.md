# Retries after 5xx used up an endpoint's rate limit

- **Found by** an independent tester of the SDK (a model), in 4 of 4 trials.
- **Symptom.** After an outage of 6 s with two calls, the push for the next call came 4 s late.
- **Cause.** The gateway charged each request to the endpoint, also if it failed.
- **Fix.** It refunds a push that has failed or was throttled.
- **Cost.** The rate limit bounds only the concurrent requests to a failing endpoint. The lighthouses' backoff and their quota per callee bound the rest.
- **Test.** `TestFailedPushesAreNotCharged`.
