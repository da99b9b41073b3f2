# A kill after a takeover lost a call

- **Found by** an independent tester (a model): `mist sim` reported `lost-call` for 1 of 53,303 attempts.
- **Symptom.** A new device was killed 2 s after its takeover's acknowledgment, and called 2.6 s later. The push woke it, but it showed no missed call.
- **Cause.** A phone shows no attempt from before its takeover horizon, because that may have rung at the replaced device. The commit sets the horizon 10 s ahead and
  saves it. The acknowledgment lowered it only in memory, until a suspension. The process after a kill therefore hid every attempt of those 10 s.
- **Wrong guess.** An overestimated age. The loss repeats in virtual time with exact ages, and without load or a router fault.
- **Fix.** The acknowledgment saves the lower horizon in both records, before the login returns. The rules for a ring do not use the horizon, and are unchanged.
- **Cost.** One more write of `state.json` per takeover, or two with a push subscription.
- **Limits.** [Two narrower triggers remain.](takeover-horizon-hides-later-call.md)
- **Tests.** `TestPhoneKilledAfterItsTakeoverShowsAMissedCall`, `TestPhoneKilledDuringOrAfterItsTakeoverHidesACallThatRangElsewhere`.
