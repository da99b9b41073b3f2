# A woken phone on a slow link never rang for a long invite

**Found by** an independent tester of the SDK (a model).

**Symptom.** With round trips of 1.2 s or more and a description of 5 KB, the callee showed a missed call while the caller still waited.

**Cause.** Only the stale copy of the first fragment arrived, and the callee repeated its acknowledgment. That showed no loss, so the caller sent nothing, but each
repetition restarted its retransmission timer.

**Fix.** A caller ignores an acknowledgment that equals the previous one. Each transmission has its own serial number, so that is no response to a new one.

**Test.** `TestLongInviteRingsAfterAWakeOnSlowLinks` in `scenario`.
