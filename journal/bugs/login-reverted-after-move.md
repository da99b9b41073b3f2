# A login was reverted after a loss of data and a move

- **Found by** an independent tester of the registry (a model).
- **Symptom.** A displaced device's wake replaced an acknowledged login.
- **Cause.** The version floor, and the earliest attempt for a restored row, came from the start of the serving member. A move's target may have started before the loss.
- **Fix.** The record that acquires a slot holds a floor from the time of the acquisition. Restored rows refuse attempts from before it.
- **Cost and limits.** Calls to a restored phone fail for about 5 s after its slot moves. The slot's floor relies on the clock of the target's leader.
- **Tests.** `TestLoginAfterALossOfDataAndAMoveStands`, `TestAttemptThatRangBeforeALossOfDataAndAMoveDoesNotRingAgain`.
