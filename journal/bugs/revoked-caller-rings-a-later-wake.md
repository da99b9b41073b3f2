# A revoked member's waiting attempt rang a later wake

- **Found by** an independent tester of call histories (a model).
- **Symptom.** A phone that woke about 5 s after a revocation rang for the revoked member's attempt. The limit is 3 s.
- **Cause.** Only the caller's group knows who calls. The callee's leader let a phone claim an attempt for about 8 s after its last transmission.
- **Fix.** For 30 s after a lighthouse has learned of any revocation, a claim needs a transmission from the last 3 s. A waiting caller transmits that often, and a revoked one's group forwards nothing.
  The period covers a caller's group that gets the list later. The rule treats all attempts alike, so the leader learns nothing about a caller from it.
- **Cost.** The leader rounds the time of a transmission down to a second. In those 30 s, a phone that wakes over 3 s after the tap can therefore ring up to 1 s and a round trip later, or 3 s more if a transmission is lost.
- **The first fix was too strict.** An independent tester (a model) showed that after any revocation, long invites on slow links rang only when the 30 s were over. Their caller backs off after the first acknowledgment of a fragment,
  and each claim followed a transmission by a round trip. The rule therefore no longer applies to a phone's claim of an invite with several fragments, although it still applies to a wake. A short invite can ring 3 s later if its callee's round trip is 2.5 s or more.
  The leader could instead keep a refused claim until the next transmission. That was not built: it still adds a backoff interval, and needs state that shows the callee's distance.
- **Limit.** A claim that has committed in time still rings if the network delays its grant. So can an attempt whose caller's group gets the list over 30 s after the callee's, and a long invite that its callee claims late.
  These are [known issues](../../docs/known-issues.md#revoked-callers). The first needs a round trip to the caller before every late ring. The second needs this rule, and so its cost, at all times.
- **Tests.** `TestAttemptOfARevokedCallerIsNotDeliveredToALaterWake`, `TestAttemptOfARevokedCallerGetsNoLaterClaim`, `TestSilentAttemptIsWithheldOnlyWhileARevocationSpreads`,
  `TestNewRevocationListWithholdsASilentAttempt`, `TestWithheldAttemptRingsAtItsNextTransmission`, `TestRevokedCallerDoesNotRingALaterWake`,
  `TestLongInviteOnASlowLinkRingsAsSoonAfterTheRevocationOfAnotherMember`.
