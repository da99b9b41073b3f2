# A Login lost to a restart of the old device

**Found by.** A review of the journal and the documents, and an independent tester of the fixes (models).

**Symptom.** `Login` gave `ErrSuperseded` if the old device restarted or woke at the same moment, and that device kept the
identity. `mist sim` repeated such logins silently. A `Resume` that joined a login in its fence gave `ErrSuperseded` although
the other device had since logged out.

**Cause.** A takeover retried only against the first tenure that it met, so that two devices could not livelock, and a restart
starts a tenure. The `Resume` took the result of the earlier login.

**Fix.** A takeover retries until it has committed once. That also excludes a livelock, because each login then gives up at its
next conflict. This alone let an old device that registered once in each round trip starve the login. The leader therefore
accepts a takeover that expects one of the other device's last 100,000 versions. A takeover on the same device skips as many, so
a delayed request undoes no later `Login`. The `Resume` asks once more, and `mist sim` reports a lost login as a violation.

**Cost.** Of two overlapping calls of `Login`, the one that commits last wins, even if it started first. A leader of the
previous release still requires the exact version.

**Tests.** `TestLoginWinsAgainstRestartsOfTheOldDevice`, `TestLoginRetriesAfterLoginsOfTheOldDevice` and
`TestDelayedTakeoverDoesNotUndoALaterLoginOfTheHolder` in `scenario`,
`TestResumeThatJoinsADisplacedLoginSucceedsAfterTheOtherDeviceLoggedOut` in `client`, and
`TestOverlappingOperationsOnTwoDevices` in `test/sdk`.
