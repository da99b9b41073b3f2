# A roam on a full disk hid a later missed call

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** A phone roams while its disk is full, and is killed. After the next `Login`, a call from between the two is not shown as missed.
- **Cause.** The profile lacks the roam's request, so the login takes it for [a stale backup](stale-backup-shows-rung-call.md). A failed write was not repeated, not even by
  `Close`, so a moment without space left the profile stale until the next registration or ring.
- **Fix.** The phone repeats a failed write of its state every second, or after 20 times its duration, and at `Close`.
- **Open.** The call stays hidden if no write succeeds before the process ends. The profile then equals a backup from before the roam, and the routers cannot tell a killed phone
  from one whose ring's responses were lost. `Resume` is not affected.
- **Rejected.** A phone that does not roam without the write would lose every call instead.
- **Failed attempt.** The phone removed marker files after a failed write, which needs no space (1fa5a79). The call was shown. An independent tester (a model) then found that
  the files' times kept the time of a call that had rung on a full disk, and that a copy from a full disk showed a rung call as missed. It was undone.
- **Tests.** `TestLoginShowsAMissedCallAfterARoamOnADiskThatWasFull` and `TestCloseRepeatsAFailedWrite` in `client`.
  `TestLoginShowsAMissedCallAfterARoamOnADiskThatStaysFull` is expected to fail.
