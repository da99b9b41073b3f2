# The end of a script's input abandoned its takeover

- **Found by** an independent tester of the SDK (a model). No release had it.
- **Symptom.** `mist phone --login < /dev/null` exited with status 0 on a slow link, and the old device still rang. On a fast link, `login` could fail although it had displaced that device.
- **Cause.** [The timeout of `quit`](quit-waits-for-login.md) gave 1.5 s to every login, but a takeover may need over 8 s.
- **Fix.** A takeover that a script has requested gets 15 s, like a logout. After that the exit status is 1.
- **Cost.** Such a script can take 15 s to exit. A terminal keeps the 1.5 s.
- **Tests.** `TestQuitOfAScriptWaitsForItsTakeover`, `TestScriptFailsIfItsTakeoverTimesOut`.
