# A device that had reported `superseded` restored itself after a loss of all disks

- **Found by** an independent tester of the SDK (a model), who refuted the argument that [no fix exists](displaced-device-restores-itself.md).
- **Symptom.** Its `Resume` succeeded, and it rang in place of the holder.
- **Cause.** The device still claimed its last version, and the profile did not record the displacement.
- **Fix.** The phone keeps the version that superseded it until its next commit, and the SDK saves it in `state.json` before it reports the status.
  Without takeover such a phone claims no version, and replaces only a binding of at least that version. Any other gives `superseded`. Routers are unchanged.
- **Cost.** If the holder has logged out and the group then loses its data, the displaced device needs a `Login`.
- **Limits.** A displacement that an earlier release reported, or that the storage failed to save, is unknown after a restart.
- **Tests.** `TestSupersededDeviceDoesNotRestoreItselfAfterDataLoss`, `TestSupersededDeviceResumesAfterALogoutAndThenSurvivesDataLoss`,
  `TestSupersededProfileNeedsALoginAfterItsGroupLosesAllDisks`.
