# The login of a stale backup showed a call that had rung as missed

- **Found by** an independent tester of fixes (a model), in 11 of 11 trials. [An earlier fix](login-hides-missed-call.md) caused it.
- **Symptom.** A running phone's profile is copied. The phone roams and rings. The copy calls `Login`, and shows that call as missed.
- **Cause.** A conflict counted as an unsaved commit of the same storage if it named the saved tenure or a saved incarnation. That holds for every backup from the current tenure.
- **Fix.** Before each registration request, the phone saves its incarnation with the expected version. A conflict counts as its own only if it names that incarnation,
  and the profile lacks the result of that request.
- **Failed attempt.** Also requiring the expected version plus one, or a tenure's first version, failed `TestLoginShowsAMissedCallAfterAKillBeforeTheAcknowledgment`. A new tenure adds a random offset.
- **Cost.** One write of `state.json` before each registration, now also before a roam or a wake.
- **Open.** A copy from during one of the original's requests equals a phone that was killed then, like [a copy with the current version](second-process-misses-ringing-call.md).
  If the original rang without a response, the copy shows that call as missed, as the killed phone must ([the same ambiguity](rung-call-shown-as-missed.md)).
  `TestLoginOfABackupFromDuringARequestDoesNotShowACallThatRangAsMissed` is expected to fail.
- **Check.** A second developer (a model) could not refute that. The inode or birth time of `state.json` tells some copies from the original, but not in a disk snapshot or an
  application's `Storage`. A second registration after each would only move the ambiguity to that request. A dismissal at a deferred ring is lost like any response, and the
  caller's next transmission still reaches the copy.
- **Test.** `TestLoginOfAStaleBackupDoesNotShowACallThatRangAsMissed`.
