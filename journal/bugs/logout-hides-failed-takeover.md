# A logout or a signal hid a script's failed takeover

- **Found by** an independent tester of the clients (a model).
- **Symptom.** With the lighthouses down, `mist phone --login` with the input `logout` exited with status 0, and the logout did not get its 15 s. SIGTERM during the takeover also gave 0.
- **Cause.** [The exit status](scripted-takeover-without-portals.md) counted only a takeover that `quit` or the end of the input had interrupted. The result of the interrupted login also ended the pause of the input that belonged to the logout.
- **Fix.** The console remembers any interruption of a script's takeover until a login succeeds. Only the command that has paused the input ends that pause with its result.
- **Cost.** Such a script exits after 30 s instead of 15 s.
- **Tests.** `TestScriptFailsIfALogoutOrASignalInterruptsItsTakeover`, `TestLoginAfterAnInterruptedTakeoverRestoresTheExitStatus`.
