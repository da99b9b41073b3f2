# `mist phone` ignored `quit` during a stalled login

- **Found by** independent testers of the clients and of the operators' tools (models).
- **Symptom.** While its lighthouse group was down, the phone ignored `quit`, `hangup` and the end of its input, and kept the profile locked.
- **Cause.** Commands wait for a login, so that a script need not. The console did that by not reading its input.
- **Fix.** It reads ahead into a queue. A request to exit ends the wait after 1.5 s, or after 15 s if earlier commands need the login. No command waits for a login during a call.
- **Cost.** A login that is followed only by the end of the input is abandoned after 1.5 s. A script that needs its result sends `status` first.
- **Tests.** `TestQuitDoesNotWaitForALighthouseGroupThatIsDown`, `TestHangupDoesNotWaitForALoginDuringACall`.
