# A call that was answered while the gateway was down outlasted the restart

- **Found by** an independent tester of [an earlier fix](ring-outlasts-gateway.md) (a model).
- **Symptom.** baresip answered after its gateway was killed. It stayed in the call for 25 s after the restart, until its own timeout.
- **Cause.** The new process sent only CANCEL, which has no effect after a 2xx, and discarded the responses to the old INVITE.
- **Fix.** The state file holds the early dialog, which gets a BYE after the CANCEL. That works even if the 2xx never arrives. The new process also
  resumes the INVITE's transaction without sending the request, so a 2xx with any tag gets ACK and BYE, and a 487 gets its ACK.
- **Cost.** One more write of the state file per incoming call, and two optional fields. They name no peer, and are removed when the call ends.
- **Tests.** `TestInterruptedRingEndsOnBothSides` (both cases of "while the gateway is down"), and `TestBaresipCrashes` over UDP and TCP.
