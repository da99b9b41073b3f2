# The SIP gateway repeated descriptions in the wrong role

- **Found by** an independent tester of the SIP gateway (a model).
- **Symptom.** A callee's session refresh got an invalid answer, with two SRTP suites and a rejected stream revived. An SRTP key in an ACK never reached the peer after a
  TURN outage. After a TURN restart during a hold, a re-INVITE without an offer could not resume the call.
- **Cause.** The refresh got the caller's offer as its answer. Updates that failed counted toward the limit of four corrections. The peer's gateway repeated its softphone's
  `recvonly` answer as an offer, which this gateway took for the peer's own choice.
- **Fix.** `deriveAnswer` narrows the offer to what the softphone took: streams, SRTP suite, DTLS role, RTCP multiplexing and direction. Only corrections that reach the peer count,
  and the others are repeated while the call lasts. Directions count as the peer's own only if its offer changed them.
- **Rejected.** Forwarding the refresh to the peer: the session would expire in a coverage gap.
- **Cost.** None.
- **Tests.** `TestRepeatedDescriptions`, `TestAnswerInAcknowledgmentSurvivesATURNOutage`.
