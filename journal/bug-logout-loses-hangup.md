# `Logout` lost the hang-up of its call

- **Found by** a review of the journal and the documents (a model).
- **Symptom.** After `Logout` during a roam, the peer stayed connected until its next probe, a minute later. One lost frame had the same effect.
- **Cause.** The logout replaced the roam's request, so the phone never had a route for its HANGUP. Otherwise the logout ended its repetitions.
- **Fix.** The phone accepts no call from `Logout` on, but sends the request only when its peers have confirmed, or 3 s after it has a route.
- **Cost.** A logout during a call takes a round trip to the peer longer, or 3 s if the peer is silent. During a roam it takes one more registration.
- **Tests.** `TestLogoutTellsThePeerOfItsCall`, `TestLogoutDoesNotRingWhileItWaitsForASilentPeer`.
