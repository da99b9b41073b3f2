# A second gateway ignored an endpoint's Retry-After

- **Found by** an independent tester of the promises under load (a model), in 6 of 6 trials.
- **Symptom.** A push service responded with 429 and `Retry-After: 60`, and got another request within 3 s.
- **Cause.** The gateway reported a plain failure, so the lighthouse asked the next one. Gateways share no state. Another attempt for that phone could also start there.
- **Fix.** The reply says in an optional field that the endpoint is throttled, and the lighthouse then keeps that gateway. The token, and no longer the attempt, selects the first gateway.
  While the group has a member of 569f4cb the attempt still does, so that one gateway merges all requests.
- **Cost.** An endpoint has the documented rate limit once, and no longer once for each gateway.
- **Limit.** A gateway that replaces a silent or failed one learns of the pause by a request of its own.
- **Tests.** `TestThrottledEndpointGetsNoRequestThroughAnotherGateway`, `TestRequestsDuringABackoffAreNotCharged`.
