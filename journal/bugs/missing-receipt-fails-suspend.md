# `Suspend` failed for a minute after a hang-up without a receipt

- **Found by** an independent tester of recent fixes (a model).
- **Symptom.** `suspend` in `mist phone` timed out for 60 s after a hang-up, if the peer's lighthouse group was down, or the lighthouses ran 569f4cb and the peer was silent.
- **Cause.** [The wait for the receipt](suspension-discards-hangup.md) ignored the deadline of the context.
- **Fix.** It gets half of the time that the context has left, as a renewal does. The new tenure then tells the peer `gone`.
- **Second symptom.** The phone cannot tell these faults from a loss above its portals. If that loss outlasted the wait, and the peer's frames were lost for almost a minute too,
  the peer again stayed connected for over 60 s. The phone had discarded the call when it requested the new tenure.
- **Second fix.** It repeats the HANGUP until that tenure commits, and once more then, because the commit shows that frames pass again. `Suspend` takes no longer
  (`TestHangupArrivesIfAnUplinkLossEndsAfterTheWaitForItsReceipt`).
- **Open.** The peer still stays connected if the registration passes and every HANGUP is lost, including the last. The registration would have to carry the HANGUP, which was not built.
  `TestHangupArrivesAfterASuspensionWithAShortDeadlineDuringAnUplinkLoss` failed until a copy of the end [accompanied each transmission](../end-records.md) of the suspension.
- **Failed attempt.** Without a receipt the phone kept waiting, so that `Suspend` failed at its deadline. That passes the open test, but it is the first symptom again:
  `TestSuspendSucceedsWithinItsContextAfterAHangupWithoutAReceipt` fails. It also costs a ring. In virtual time the peer's group was down, and the process exited after 30 s without
  a suspension, as a mobile system enforces. The next call was only shown as missed, whereas it rings today.
- **Tests.** `TestSuspendSucceedsWithinItsContextAfterAHangupWithoutAReceipt` in `client`, and `TestCallEndsAfterASuspensionThatStopsAwaitingTheReceipt`.
