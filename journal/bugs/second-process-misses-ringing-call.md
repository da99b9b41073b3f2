# One process showed a call as missed, and another of the same device then rang

- **Found by** the explorer, with seeds 9012274 and 9017348 at ada4f09 (`rung-and-missed`).
- **Symptom.** A process logged in and showed a missed call. Within a second, the process that it replaced rang for that call, and ended it as `superseded`.
- **Cause.** A phone showed missed calls once its login had committed, without waiting for the fence. A delayed invite for the old process is still valid then.
- **Fix.** A login that has met another incarnation's version shows them only after its acknowledgment. That alone would merely put the ring first.
  A lighthouse therefore also passes a superseded process's ring or refusal to the new one, which then omits the call.
- **Cost.** After such a conflict, as with a restored backup, a missed call appears up to 10 s later. Phones without a push token now mark their verdicts too, with 2 bytes.
  A phone of 569f4cb ignores the new delivery.
- **Limits.** By reasoning, both still happen if the ring's response is lost or arrives after the acknowledgment, or if the new process closes during the fence.
- **Still open.** A copy of the profile that holds the current version meets no conflict. It has the same storage and input as a phone that was killed.
- **Failed attempt.** Waiting after every login covers that copy, but each killed phone then shows its call up to 10 s after the push, and may not run for that long.
  `TestKilledPhoneShowsTheMissedCallAtItsCommit` failed.
- **Tests.** `TestCallThatASecondProcessShowsAsMissedDoesNotRingInTheFirst`. `TestCallThatACurrentProfileCopyShowsAsMissedDoesNotRingInTheOriginal` is expected to fail.
