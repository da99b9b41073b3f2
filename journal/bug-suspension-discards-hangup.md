# Open: a suspension discards a hang-up that no lighthouse has received

- **Found by** the explorer, with seed 9001282 (`lost-hangup`).
- **Symptom.** A callee hung up and suspended while its in-call frames were lost between its portals and their relays. The caller's were lost
  for the next 59 s, but for a gap of 2.6 s. Its next probe, 8 s after that, ended the call with `gone`, 68 s after the hang-up.
- **Cause.** A suspension waits for an unconfirmed end only if no portal responds. Otherwise it discards the call and starts a new tenure,
  which the peer learns of only by a frame of its own. A phone probes a silent peer every 10 s, so an outage of under 60 s can exceed the limit.
  The same discarding [loses the reason of an end](bug-end-of-call-arrives-late.md).
- **Attempt.** Letting the suspension wait until a lighthouse has confirmed the end passes the test. It was dropped, because `Suspend` could then
  take a minute although the phone can register, and it fails `TestSuspensionEndsTheCallOfAPeerThatMissedTheHangup`, whose peer then gets
  the hang-up instead of `gone`. The other scenario tests pass with it. It was not run against the explorer, the SDK's tests or the privacy tests.
- **Tests.** `TestHangupArrivesAfterASuspensionDuringAnUplinkLoss` is expected to fail. `TestHangupArrivesAfterAnUplinkLoss` has the same faults without the suspension.
