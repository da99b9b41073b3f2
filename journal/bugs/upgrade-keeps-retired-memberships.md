# A membership of a key that 569f4cb had retired survived the upgrade

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** After `rotate retire` with 569f4cb and the documented upgrade, a running phone of the retired key still registered and rang.
- **Cause.** A resumed registration shows no certificate. The authority ends resumptions by replacing the lighthouses' keys in the publication that retires a signer, which 569f4cb had not done. The upgrade's steps did not make up for that.
- **Fix.** The upgrade's publication replaces the group keys after an earlier retirement. It is a step in the changelog, because it is needed once.
- **Test.** `TestUpgradeFrom569f4cbEndsTheMembershipsOfARetiredKey` in `test/upgrade`, which fails without that step.
