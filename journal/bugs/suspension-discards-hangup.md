# A suspension discarded a hang-up that no lighthouse had received

- **Found by** the explorer, with seed 9001282 (`lost-hangup`).
- **Symptom.** A callee hung up and suspended while its in-call frames were lost between its portals and their relays. The caller's were lost
  for the next 59 s, but for a gap of 2.6 s. Its next probe, 8 s after that, ended the call with `gone`, 68 s after the hang-up.
- **Cause.** A suspension waits for an unconfirmed end only if no portal responds. Otherwise it discards the call and starts a new tenure,
  which the peer learns of only by a frame of its own. A phone probes a silent peer every 10 s, so an outage of under 60 s can exceed the limit.
  The same discarding [loses the reason of an end](end-of-call-arrives-late.md).
- **Attempt.** Letting the suspension wait until a lighthouse has confirmed the end passes the test. It was dropped, because `Suspend` could then
  take a minute although the phone can register, and it fails `TestSuspensionEndsTheCallOfAPeerThatMissedTheHangup`, whose peer then gets
  the hang-up instead of `gone`. The other scenario tests pass with it. It was not run against the explorer, the SDK's tests or the privacy tests.
- **Second attempt.** Waiting only for a HANGUP that had been retransmitted passed every scenario, but not the seed, whose phone suspends at once.
- **Fix.** The first attempt: the suspension waits for the peer's confirmation of a HANGUP, or its lighthouse's receipt. The test that it failed lost the first
  HANGUP before any receipt, which the phone cannot tell from the seed's fault. It now loses the copies that have a receipt, and has the same assertions.
- **The same cause.** One packet from a portal after the first HANGUP hid an outage of the phone's own link, and the suspension discarded the call.
- **Cost.** `Suspend` can take up to 60 s after an unconfirmed hang-up, if the peer's lighthouses are unreachable or one on the path runs 569f4cb, which has no receipts.
- **Tests.** `TestHangupArrivesAfterASuspensionDuringAnUplinkLoss` and `TestHangupArrivesAfterASuspensionDuringAnOutageThatBeginsWithTheUplink`. Both fail without the fix.
