# A callee rang for a minute after its caller had restarted

- **Found by** an independent tester of [an earlier fix](ring-outlasts-gateway.md) (a model).
- **Symptom.** The caller's gateway was killed during a ring, and restarted. The callee rang for 58 s more. Every phone had this fault.
- **Cause.** Only the caller checked its peer's tenure during a ring. The callee learned of the restart from its probe after 60 s.
- **Fix.** A callee that has sent RINGING makes the same check after 13.5 s without a record from the caller, who sends one every 10 s. The
  caller's lighthouse answers with `gone`. Silence alone still ends nothing, and a call that is deferred or ignored sends nothing.
- **Rejected.** The new process could send CANCEL at once if the profile held the cancel secret and the callee's identity. A profile must not name the peer of a call.
- **Cost.** One frame per 13.5 s of a ring whose caller is silent. A caller could already cause such frames with PROBE. The protocol is unchanged, but the callee needs the new version.
- **Tests.** `TestRingEndsSoonAfterTheCallerIsGone`, `TestRingingCalleeChecksOnlyASilentCaller`.
