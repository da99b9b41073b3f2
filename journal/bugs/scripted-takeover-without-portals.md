# A script's takeover exited with status 0 if no portal answered

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** Without coverage, `mist phone --login < /dev/null` exited with status 0 after 8 s, and the old device still rang.
- **Cause.** Input does not wait while the phone is `unreachable`, and that included its end. [Only the exit timer](scripted-takeover-abandoned.md) set the exit status.
- **Fix.** The exit waits for a script's takeover also while the network is down. The status is 1 whenever the exit has interrupted that takeover.
- **Cost.** Such a script exits after 15 s instead of 8 s. During a call, or after a later `resume` or `call`, the exit may still not wait, but its status is 1.
- **Tests.** `TestScriptFailsIfNoPortalAnswersItsTakeover`, `TestQuitOfAScriptWaitsForItsTakeoverWhileUnreachable`.
