# A group with eight keys could not lose a router

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** `revoke-router` refused the eighth router of a group since the last publication, and the next publication lacked that revocation. After seven runs of `rotate-keys add --all` and a `rotate retire`, every publication failed.
- **Cause.** Each revocation adds a key to the groups that it exposes, and a group has at most eight.
- **Fix.** A revocation first removes a key from a full group. It prefers one that is unpublished, and then one that has sealed nothing.
- **Cost.** If seven of the keys have been active, the oldest is retired early.
- **Tests.** `TestEightRoutersOfAGroupCanBeRevokedAtOnce`, `TestRevocationReplacesAllKeysOfAGroupThatHasTheMostKeys`, `TestAuthorityCanPublishAfterSevenAdditionsOfGroupKeysAndARetirement`.
