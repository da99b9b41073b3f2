# A roam on a full disk hid a later missed call

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** A phone roams while its disk is full, and is killed. After the next `Login`, a call from between the two is not shown as missed.
- **Cause.** The profile lacks the roam's request, so the login takes it for [a stale backup](bug-stale-backup-shows-rung-call.md). A failed write was not repeated, not even by
  `Close`, so a moment without space left the profile stale until the next registration or ring.
- **Fix.** The phone repeats a failed write of its state every second, or after 20 times its duration, and at `Close`.
- **A wrong argument.** If no write succeeds before the process ends, the profile seemed to equal a backup from before the roam. A second developer (a model) refuted that
  for a full disk, which still permits a removal.
- **Failed attempt.** One marker record that the phone removes after a failed write. A call that rang on the full disk was then shown as missed
  (`TestCallThatRangOnAFullDiskAfterARoamIsNotShownAsMissed`), and a backup without the marker would pass for the original.
- **Second fix.** There are two markers. A failed write removes `shown-calls.saved` if it had a new record of calls, and otherwise `state.saved`. If only the latter is
  missing, the next process takes every version of the last saved incarnation for its own.
- **Cost.** Two more writes at a profile's first start, and when space returns. A copy that is made while the disk is full equals one from during a request.
- **Open.** The call stays hidden if removals fail too, if the process has never written its state, or if it has failed to save its record of calls. The routers cannot tell
  such a phone from one whose ring's responses were lost. `Resume` is not affected.
- **Rejected.** A phone that does not roam without the write would lose every call instead.
- **Tests.** `TestLoginShowsAMissedCallAfterARoamOnADiskThatWasFull`, `TestLoginShowsAMissedCallAfterARoamOnADiskThatStaysFull` and `TestCloseRepeatsAFailedWrite` in `client`.
  `TestLoginShowsAMissedCallAfterARoamOnAReadOnlyDisk` is expected to fail.
