# A standby's copy of the hotline's profile became unusable

- **Found by** an independent tester of the hotline (a model).
- **Symptom.** A standby that reported no problem could not take over after the portals had changed, or exited as denied after one lifetime of the membership.
- **Cause.** Only an online phone follows the directory and renews its membership, and one profile of each instance is offline.
- **Fix.** `Phone.RefreshFrom` copies the directory from the other profile, and renews without a registration. The status fails if the membership is expired or its signer is gone, or a needed portal link is missing.
  A periodic trial `Resume` was rejected, because it registers the standby whenever the binding is gone.
- **Cost.** The active instance locks its standby profile too.
- **Tests.** `TestInstancesSwitchRolesAfterAllPortalsHaveMoved`, `TestEachInstanceRenewsItsOfflineProfile`, `TestStandbyReportsAnExpiredMembership`.
