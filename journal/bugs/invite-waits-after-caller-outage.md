# Open: an invite waits for its schedule after its caller's outage

- **Found by** the check of clients' records on real processes, once in 24,609 attempts. A developer (a model) traced it.
- **Symptom.** A phone dialed a suspended phone during an outage of its own access link. It reported `online` 1.7 s before the attempt's timeout.
  The caller got `timed_out`, and the callee got no push, no ring and no missed call.
- **Reproduction.** On real processes, 30 callers dialed 6 s into an outage of 22.6 s, with a timeout of 21 s. Two were online almost 4 s before
  the timeout, and caused no push. With a timeout of 32 s, all 12 callers caused one. At 8ee4821b, one of 30 failed in that way, and so does the test.
- **Cause.** A phone repeats its invites at once if a registration ends its outage (`resumeCalls`). If a portal of its existing binding answers again,
  `expediteTransmissions` advances only probes and closing messages. The invite waits for its next transmission, which is about 8 s after the previous one.
  An attempt whose timeout comes first reaches no lighthouse, and any other rings that much later.
- **Attempt.** With inviting calls added to `expediteTransmissions`, the test passes. That change came too late for a review, and no other effect was tested,
  so it is not included. It needs a check of the age that an unscheduled invite states, and of the other callers of that function: a portal's advice, and
  any packet after a quiet period.
- **Tests.** `TestAttemptIsShownIfItsCallerRecoversFourSecondsBeforeTheTimeout`, expected to fail. `TestAttemptRingsAtTheNextTransmissionAfterItsCallerRecovers` is its control.
