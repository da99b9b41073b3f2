# A revoked member's waiting attempt rang a later wake

- **Found by** an independent tester of call histories (a model).
- **Symptom.** A phone that woke about 5 s after a revocation rang for the revoked member's attempt. The limit is 3 s.
- **Cause.** Only the caller's group knows who calls. The callee's leader let a phone claim an attempt for about 8 s after its last transmission.
- **Fix.** For 30 s after a lighthouse has learned of any revocation, a claim needs a transmission from the last 3 s. A waiting caller transmits that often, and a revoked one's group forwards nothing.
  The period covers a caller's group that gets the list later. The rule treats all attempts alike, so the leader learns nothing about a caller from it.
- **Cost.** The leader rounds the time of a transmission down to a second. In those 30 s, a phone that wakes over 3 s after the tap can therefore ring up to 1 s and a round trip later, or 3 s more if a transmission is lost.
- **Limit.** A claim that has committed in time still rings if the network delays its grant. So can an attempt whose caller's group gets the list over 30 s after the callee's.
  Both are [known issues](../../docs/known-issues.md#revoked-callers), and no fix was built. The first needs a round trip to the caller before every late ring. The second needs this rule, and so its cost, at all times.
- **Tests.** `TestAttemptOfARevokedCallerIsNotDeliveredToALaterWake`, `TestAttemptOfARevokedCallerGetsNoLaterClaim`, `TestSilentAttemptIsWithheldOnlyWhileARevocationSpreads`,
  `TestNewRevocationListWithholdsASilentAttempt`, `TestWithheldAttemptRingsAtItsNextTransmission`, `TestRevokedCallerDoesNotRingALaterWake`.
