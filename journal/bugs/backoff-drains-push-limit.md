# One 429 delayed the push of a later call

**Found by** an independent tester of the SDK (a model).

**Symptom.** A push service asked for a pause of 12 s. The push of a call after that pause left 7.6 s late.

**Cause.** The gateway charged the endpoint's rate limit before it checked the pause, so the lighthouse's retries used up all ten pushes without sending one.

**Fix.** It checks the pause first. That has no cost.

**Test.** `TestRequestsDuringABackoffAreNotCharged` in `internal/app/pushgateway`.
