# A kill during a login lost a short attempt

- **Found by** an independent tester of histories (a model), in 7 of 4,485 attempts to phones with push.
- **Symptom.** A killed phone starts. An attempt reaches it before the login's acknowledgment, and no retransmission follows. The phone is killed again, and never shows the call.
- **Cause.** The report waited in memory for 2 s or 25 s, for a transmission that might ring. The lighthouses hold an invite for an awake phone only after a retransmission.
- **Fix.** A phone with a push token reports such an attempt at once. It began before the acknowledgment, so its later transmissions fail the age rule too.
- **Cost.** The age excludes the time in flight. An attempt from just before the acknowledgment could therefore ring through a slower transmission, and is now shown as missed.
  The delay also gave a replaced process time to report its ring. That matters only for [a copy with the current version](bug-second-process-misses-ringing-call.md).
- **Open.** A login that meets another incarnation's version, as that of a restored backup does, shows missed calls only after its acknowledgment. A kill before that loses the attempt.
- **Failed attempt.** Without that wait the call is shown, but the replaced process can ring for it too: `TestCallThatASecondProcessShowsAsMissedDoesNotRingInTheFirst` failed.
- **Tests.** `TestShortAttemptDuringALoginIsShownBeforeAKill`. `TestShortAttemptDuringTheLoginOfARestoredBackupIsShownBeforeAKill` is expected to fail.
