# A phone with a blocked output ignored signals

**Found by.** An independent tester of the fixes (a model).

**Symptom.** While nothing read its output, `mist phone` ignored signals and its call stayed connected. If the reader exited,
SIGPIPE ended it without a hang-up.

**Cause.** The console's loop waited in the write, and only that loop closes the phone.

**Fix.** After a signal a write waits for at most 1 s, and later ones are discarded. A failed write ends the session like
`quit`. The log's queue was not used, because a script must get every event.

**Cost.** A closed output gives exit code 1 in place of SIGPIPE.

**Not a bug.** Commands, and the end of the input, wait for the output, as in any filter. The end of the input is a `quit` after the
last command. Acting on it sooner would drop those commands, or the replies that a slow reader has yet to get. The test shows that a
script which reads again gets every reply, and that the phone then hangs up and exits.

**Tests.** `TestPhoneHangsUpWithBlockedOrClosedOutput` in `cmd/mist`.
