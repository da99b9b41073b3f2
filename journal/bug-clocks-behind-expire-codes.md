# Clocks that were briefly behind expired valid codes

- **Found by** an independent tester of recent fixes (a model), with real processes. It was a regression of the [correction of expiries](bug-issuer-clock-extends-codes.md).
- **Symptom.** The issuer and all lighthouses ran 3 days behind for 70 s. Codes for 2 days that had just been created were refused afterward.
- **Cause.** Agreeing clocks that are behind look like a command's clock that was ahead, and the correction overwrote the expiry for good.
- **Fix.** The service keeps the original times. If its clock skips to the creation time, it restores the expiry and checks the codes again.
  A correction is final once that clock is between 60 and 30 minutes before the creation time, or reaches the corrected expiry earlier.
- **Cost.** The creation time of corrected codes stays in the database until then. If the service is stopped from before that point until the creation time,
  codes from a clock that was ahead regain their original expiry.
- **Still open.** Clocks that stay behind until they approach the creation time shorten the codes by their offset. Up to then the service has the same input as after
  a command's clock that was ahead. `TestCodeKeepsItsLifetimeIfClocksStayBehindForTheirWholeOffset` is expected to fail. Untried: detecting a later step with the monotonic clock.
- **Tests.** `TestCodesAreValidAfterClocksThatWereBehindAreCorrected` fails without the fix. `TestCorrectionIsFinalIfTheClockReachesTheCreationTimeWithoutAStep` covers the opposite case.
