# A Login that timed out in its fence left both devices offline

**Found by.** An independent tester (a model).

**Symptom.** The old device was displaced, and the new one went offline when its context ended.

**Cause.** The SDK switched the core off although its takeover had committed.

**Fix.** Once a takeover has been transmitted, a cancelled login continues without the flag.

**Still open.** If that next request overtakes the takeover in the network, the phone reports `ErrSuperseded` and the
takeover commits afterward. This was read, not reproduced. The phone could ask again once the takeover's frame has expired.

**Cost.** A phone can come online after `Login` has returned an error. The method's documentation states when.

**Test.** `TestLoginCancelledDuringItsFenceContinues` in `client`.
