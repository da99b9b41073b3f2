# Clocks that were briefly behind expired valid codes

- **Found by** an independent tester of recent fixes (a model), with real processes. It was a regression of the [correction of expiries](issuer-clock-extends-codes.md).
- **Symptom.** The issuer and all lighthouses ran 3 days behind for 70 s. Codes for 2 days that had just been created were refused afterward.
- **Cause.** Agreeing clocks that are behind look like a command's clock that was ahead, and the correction overwrote the expiry for good.
- **Fix.** The service keeps the original times. If its clock skips to the creation time, it restores the expiry and checks the codes again.
  A correction is final once that clock is between 60 and 30 minutes before the creation time, or reaches the corrected expiry earlier.
- **Cost.** The creation time of corrected codes stays in the database until then. If the service is stopped from before that point until the creation time,
  codes from a clock that was ahead regain their original expiry.
- **Second fix.** Clocks that stayed behind until they approached the creation time shortened the codes by their offset. A correction now also stores the boot ID
  and the wall time of the boot, until the original expiry. If that time rises by the offset and a lighthouse agrees with the new clock, even a final correction is
  reverted, also after a restart of the service. `TestCodeKeepsItsLifetimeIfClocksStayBehindForTheirWholeOffset` failed before.
- **Still open.** If the issuer's host reboots between the correction and the step, it cannot tell the step from a time without power. Reverting then would
  accept expired codes from a clock that was ahead. `TestCodeKeepsItsLifetimeIfARebootCorrectsClocksThatStayedBehind` is expected to fail.
- **Failed attempt.** A prototype took the boot ID and the uptime from the lighthouse's ping. It reverted the correction after a step, and kept it after a time without power.
  But it accepted an expired code if that lighthouse's machine had been frozen meanwhile, because its uptime then lacks that time. A seized lighthouse could claim the same.
  It also did not help if both hosts had rebooted. A code that expires early can be replaced, and a membership from an expired one goes unnoticed.
- **Tests.** `TestCodesAreValidAfterClocksThatWereBehindAreCorrected` fails without the fix. `TestCorrectionIsFinalIfTheClockReachesTheCreationTimeWithoutAStep` covers the opposite case.
