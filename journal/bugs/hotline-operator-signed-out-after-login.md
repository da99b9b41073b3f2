# An operator stayed signed out after a logout, a login and a suspension

- **Found by** an independent tester of the hotline's fixes (a model).
- **Symptom.** The sleeping phone showed `available` as confirmed, while callers got `hotline_closed`.
- **Cause.** The logout's report left the saved state marked as confirmed, so `Suspend` did not wait for the next report.
- **Fix.** A logout clears that mark.
- **Cost.** One more write of the profile at an operator's logout.
- **Tests.** `TestSuspendWaitsForTheReportAfterALogoutAndALogin`.
