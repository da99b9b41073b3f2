# The profile kept the exact times of calls

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** After a phone had quit or suspended, or while it had a push subscription, `state.json` gave the time of each recent ring.
- **Cause.** Both saved records listed exact arrival times. Only a running phone without a subscription erased its record.
- **Fix.** Times are rounded up to 2 minutes. Only a suspension's record lists calls, besides the one that a running phone erases.
  `Close` and `Suspend` write that one again, because the time at which it was saved is that of the last ring.
- **Cost.** A restarted phone remembers a call for up to 4 minutes, and `Close` writes the state once more after a recent call.
- **Limit.** A stopped process cannot erase anything, and a restart within 2 minutes needs the IDs. Its file therefore shows how many
  attempts arrived in its last minutes. After a kill, the file's own time is that of the last one.
- **Failed attempt.** Resetting the modification time after each write left the inode's change time, which no program can set, within 2 ms of the write.
  Without the write at the ring, a killed phone shows a call as missed that has rung. `TestProfileOfAKilledPhoneDoesNotDateItsLastRing` is expected to fail.
  It checks only the modification time, so its passing would not prove a fix.
- **Tests.** `TestStateFileHasNoIDOfAnEndedCall`. Call records have since replaced the list of calls in the profile, and the tests of its rounding.
