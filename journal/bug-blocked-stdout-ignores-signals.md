# A phone with a blocked output ignored signals

**Found by.** An independent tester of the fixes (a model).

**Symptom.** While nothing read its output, `mist phone` ignored signals and its call stayed connected. If the reader exited,
SIGPIPE ended it without a hang-up.

**Cause.** The console's loop waited in the write, and only that loop closes the phone.

**Fix.** After a signal a write waits for at most 1 s, and later ones are discarded. A failed write ends the session like
`quit`. The log's queue was not used, because a script must get every event.

**Cost.** A closed output gives exit code 1 in place of SIGPIPE. Commands, and the end of the input, still wait for the output.

**Tests.** `TestPhoneHangsUpWithBlockedOrClosedOutput` in `cmd/mist`.
