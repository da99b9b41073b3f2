# Adding push gateways or TURN servers again revived their secret

- **Found by** an independent tester (a model), as a lead about `[push]`. A developer reproduced it, and found the same for TURN.
- **Symptom.** `[push]` was removed, and later added with other gateways. The removed gateways' file opened the new subscriptions.
  A removed TURN server likewise held the secret of later ones.
- **Cause.** The removal kept the secret and its generation, as it [had for the issuer](readded-issuer-revives-key.md).
- **Fix.** A publication without the service erases its secret and raises the generation, so `publish` refuses the old value and names the new one.
  `recover` adopts that generation also into a backup that never had `[push]`; lighthouses would otherwise refuse its bundles.
- **Rejected.** A new seed under the same generation. Lighthouses detect a rollback of the push key only by the generation.
- **Cost.** After a removal by mistake, phones must subscribe again, and the servers need the new file.
- **Limit.** If an earlier release removed the TURN servers, their secret is erased at this release's first publication without any.
- **Test.** `TestRemovedServiceReturnsWithANewSecret` in `test/operations`.
