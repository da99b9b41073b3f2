# A short call during a first suspension was lost

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** A phone without a subscription placed a call that timed out, and suspended. An attempt of 250 ms in the next round trip neither rang nor was shown
  as missed, in 23 of 30 trials.
- **Cause.** That suspension renews the tenure, and the phone discards invites meanwhile. The lighthouse repeats recent ones in the new tenure if the device is the
  same, but it recorded the device only for a phone that already had a push token.
- **Fix.** It always records the device, and requires the token at the repetition.
- **Test.** `TestShortAttemptDuringAFirstSuspensionThatRenewsTheTenureIsShown`.
