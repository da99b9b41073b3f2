# `Suspend` failed for a minute after a hang-up without a receipt

- **Found by** an independent tester of recent fixes (a model).
- **Symptom.** `suspend` in `mist phone` timed out for 60 s after a hang-up, if the peer's lighthouse group was down, or the lighthouses ran 569f4cb and the peer was silent.
- **Cause.** [The wait for the receipt](bug-suspension-discards-hangup.md) ignored the deadline of the context.
- **Fix.** It gets half of the time that the context has left, as a renewal does. The new tenure then tells the peer `gone`.
- **What remains.** The phone cannot tell these faults from a loss above its portals. If that loss outlasts the wait, and the peer's frames are lost for almost a minute too,
  the peer again stays connected for over 60 s. `TestHangupArrivesAfterASuspensionWithAShortDeadlineDuringAnUplinkLoss` is expected to fail.
- **Tests.** `TestSuspendSucceedsWithinItsContextAfterAHangupWithoutAReceipt` in `client`, and `TestCallEndsAfterASuspensionThatStopsAwaitingTheReceipt`.
