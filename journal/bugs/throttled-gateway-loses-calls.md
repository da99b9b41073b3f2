# One throttled gateway kept half of the sleeping phones from ringing

- **Found by** an independent tester of the push fixes (a model): 13 of 24 calls timed out.
- **Symptom.** A push service responded with 429 to one gateway's host, and accepted the other's messages. A redial did not help, nor did it after a 403.
- **Cause.** A fix for [Retry-After](second-gateway-ignores-retry-after.md) kept a push at a throttled gateway, and started all attempts for a token at one gateway.
  It assumed that a 429 concerns the endpoint, but ntfy limits each host.
- **Fix.** Both parts are undone. Every failure selects the next gateway, and the attempt selects the first.
- **Cost.** That bug is open again.
- **Tests.** `TestThrottledGatewayReportsAnUnqualifiedFailure`, `TestFailedPushIsRepeatedThroughAnotherGateway`, `TestAttemptsForOneTokenStartAtDifferentGateways`.
