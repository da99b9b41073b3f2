# An answer that failed in the browser counted as a decline

- **Found by** independent testers of the web phone and of the clients (models).
- **Symptom.** With a denied microphone or no TURN server, the caller saw "declined" and the callee "Missed". A hotline erased the callback request of such a callee.
- **Cause.** `AudioCall` hung up, which rejects a call that still rings. The history had no entry between missed and connected.
- **Fix.** It reports the call as `gone`, so a hotline calls again. The callee lists it as "Answered, not connected". A hang-up before the answer has left is a decline at both parties.
- **Cost.** The mobile bindings have the new method `Call.ReportGone`.
- **Tests.** `TestAnswerThatDoesNotConnectIsTheSameAtBothParties`, `TestFailedAnswerKeepsTheCallbackRequest`.
