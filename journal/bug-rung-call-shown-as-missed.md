# A call that had rung was shown as missed after a logout

- **Found by** an independent tester of histories (a model).
- **Symptom.** Ring, log out, restart: the call appeared in `MissedCalls`.
- **Cause.** A phone with a push token kept its call IDs only in the record for its wake, which a logout discards.
- **Fix.** Every phone saves them in the separate record. The explorer no longer omits `missed` events after a plain reboot.
- **Test.** `TestCallThatRangBeforeALogoutIsNotMissedAfterARestart`.
