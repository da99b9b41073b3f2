# A revoked gateway reported its callee as unavailable

- **Found by** an independent tester of the SIP gateway (a model).
- **Symptom.** A softphone that dialed through the gateway of a revoked member got 480, where the manual says 503.
- **Cause.** The reasons for the end of the gateway's own login fell into the default case of `getResultStatus`.
- **Fix.** `denied`, `superseded`, `logged_out` and `power_off` give 503.
- **Test.** `TestAttemptThatEndsWithTheGatewaysLoginGets503`.
