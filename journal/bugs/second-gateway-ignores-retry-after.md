# A second gateway ignores an endpoint's Retry-After (open)

- **Found by** an independent tester of the promises under load (a model), in 6 of 6 trials.
- **Symptom.** A push service responded with 429 and `Retry-After: 60`, and got another request within 3 s. Each gateway sends one, and then obeys the pause.
- **Cause.** The gateway reports a plain failure, so the lighthouse asks the next one. Gateways share no state. Another attempt for that phone can also start there.
- **A failed attempt.** The reply said that the endpoint was throttled, the lighthouse then kept that gateway, and the token selected the first gateway.
  That [lost calls](throttled-gateway-loses-calls.md), and was undone.
- **Not tried.** Keeping the gateway only for an explicit `Retry-After`. A limit for one host can send that header too, and would lose the same calls.
- **Test.** `TestThrottledEndpointGetsNoRequestThroughAnotherGateway` is expected to fail.
