# Open: a kill during or after a login loses a short attempt

- **Found by** an independent tester of histories (a model), in 7 of 4,485 attempts to phones with push.
- **Symptom.** A killed phone starts. An attempt reaches it before the login's acknowledgment, and no retransmission follows. The phone is killed again, and never shows the call.
- **Cause.** The report waited in memory for 2 s or 25 s, for a transmission that might ring. The lighthouses hold an invite for an awake phone only after a retransmission.
- **Failed attempt, undone.** A phone with a push token reported such an attempt at once, on the wrong guess that its later transmissions fail the age rule too.
  After an age query they pass it. A tester of that fix (a model) found that none of 19 calls during a killed phone's `Resume` rang any more, with no fault at all.
- **Failed attempt.** A login that meets another incarnation's version, as that of a restored backup does, shows missed calls only after its acknowledgment.
  Without that wait the call is shown, but the replaced process can ring for it too: `TestCallThatASecondProcessShowsAsMissedDoesNotRingInTheFirst` failed.
- **Untried.** Ending the wait at the attempt's own timeout would narrow the window for short attempts. Saving the pending report would record its caller in the profile.
- **Tests.** `TestShortAttemptDuringALoginIsShownBeforeAKill` and `TestShortAttemptDuringTheLoginOfARestoredBackupIsShownBeforeAKill` are expected to fail.
  `TestCallDuringTheLoginOfAKilledPhoneRings` fails with the first attempt.
