# A record that repairs handles understated the age of its call's attempt

- **Found by** the explorer, with seeds 9000328, 9007466, 9009192, 9013142, 9015226 and 9016850 at ada4f09 (`expired-invite`).
- **Symptom.** An invite fragment had the ID of a call that was minutes old, and an age of zero. No ring was seen. By reasoning, another device
  that still had that attempt's pending invite would have adopted the age, and could have rung.
- **Cause.** [A PROBE or HANGUP by identity](rotation-strands-connected-call.md) looked like the attempt's age report, but stated its own age.
- **Fix.** That fragment has the inverted call ID, so it matches no pending invite. The oracle's rule is unchanged.
- **Rejected.** The true age would tell the lighthouses the call's duration.
- **Cost.** None. No release sends such fragments.
- **Test.** `TestHandleRepairDoesNotUnderstateTheAgeOfTheAttempt`.
