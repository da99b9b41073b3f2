# A Login that timed out in its fence left both devices offline

**Found by.** An independent tester (a model).

**Symptom.** The old device was displaced, and the new one went offline when its context ended.

**Cause.** The SDK switched the core off although its takeover had committed. After the first fix, the next request could
overtake the takeover: the phone reported `ErrSuperseded`, and the takeover committed afterward.

**Fix.** Once a takeover has been transmitted, a cancelled login continues without the flag. It accepts `superseded` only for a
request that started after the takeover's frame had expired.

**Cost.** A phone can come online after `Login` has returned an error. The method's documentation states when. Otherwise it
shows `logging_in` for up to 10 s.

**Tests.** `TestLoginCancelledDuringItsFenceContinues` in `client`, and
`TestCancelledTakeoverThatCommitsLateLeavesOneDeviceOnline` in `scenario`.
