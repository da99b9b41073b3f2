# A failed Resume dropped a pending logout

**Found by.** Independent testers of the SDK and of request histories (models).

**Symptom.** `Logout` timed out, and then `Resume` did. The phone showed the status of a completed logout, and still got
pushes.

**Cause.** A cancelled login returned to the state from which it had started, and logging out was not one of those states.

**Fix.** It is one now. The logout is not saved in the profile: as documented, it ends with `Close`.

**Cost.** None.

**Test.** `TestPendingLogoutSurvivesFailedOperations` in `test/sdk`.
