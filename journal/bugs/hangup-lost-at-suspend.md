# `Suspend` and `Logout` lost a hang-up

- **Found by** a review of the journal and the documents (a model).
- **Symptom.** A phone hung up during its peer's outage and suspended, or logged out during a roam. The peer stayed connected until its next probe,
  a minute later.
- **Cause.** A suspension or logout ended the repetitions of HANGUP. The logout also replaced the roam's request, so the phone never had a route for it.
- **Fix.** A phone [probes its peer after an outage](retransmissions-mark-phone.md). A phone accepts no call from `Logout` on, but sends
  that request only when its peers have confirmed, or 3 s after it has a route.
- **Cost.** A logout during a call takes a round trip to the peer longer, or 3 s if the peer is silent. During a roam it takes one more registration.
- **Limit.** The peer of a phone that has suspended or logged out ends the call with `gone`, not `peer_hangup`.
- **Tests.** `TestPeerLearnsOfAHangupBeforeASuspensionAfterItsOutage`, `TestLogoutTellsThePeerOfItsCall`, `TestLogoutDoesNotRingWhileItWaitsForASilentPeer`.
