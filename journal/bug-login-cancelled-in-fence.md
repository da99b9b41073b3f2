# A Login that timed out in its fence left both devices offline

**Found by.** An independent tester of the SDK (a model).

**Symptom.** The old device was displaced, and the new one went offline when its context ended.

**Cause.** The SDK switched the core off although its takeover had committed.

**Fix.** Once a takeover has been transmitted, a cancelled login continues without the flag. If it meets the other device's
binding, it asks again after the takeover's frame has expired, and only then reports `ErrSuperseded`.

**Cost.** A phone can come online after `Login` has returned an error. The method's documentation states when.

**Test.** `TestLoginCancelledDuringItsFenceContinues` in `client`.
