# A kill before a takeover's acknowledgment hid every call until the restart

- **Found by** an independent tester of recent fixes (a model), with the SDK.
- **Symptom.** A new device was killed during the fence of its takeover. A call 6 or 30 s later neither rang nor was shown as missed after `Resume` or `Login`, in 8 of 8 trials.
- **Cause.** Only a phone with a push subscription saved its version at the commit, and the SDK subscribes only once it is online. The next process met an unknown version,
  inferred another takeover, and set a new [takeover horizon](takeover-horizon-hides-later-call.md). The earlier tests subscribed before the acknowledgment.
- **Fix.** The write that saves the horizon at the commit also saves the version. No storage holds that version without the horizon, so a call that may have rung at the replaced device stays hidden.
  The next process starts a new tenure as before, and rings only after its acknowledgment.
- **Cost.** None: no write, field or frame is added.
- **Limits.** A kill [before that write](login-hides-missed-call.md), and a call [within the saved horizon](takeover-horizon-hides-later-call.md).
- **Tests.** `TestTakeoverSavesItsVersionWithItsFirstShownCallsRecord`, `TestUnsubscribedPhoneKilledBeforeItsTakeoverIsAcknowledgedShowsAMissedCall`,
  `TestUnsubscribedPhoneKilledBeforeItsTakeoverIsAcknowledgedHidesACallThatRangElsewhere`.
