# A lighthouse with an empty disk installed a revocation list that the others had refused

- **Found by** a review (a model), as an untraced lead. A developer reproduced it with real routers.
- **Symptom.** A restored authority signed a list without a revoked member, and the operator submitted it at a spine. All lighthouses refused it. One that then lost
  its stored list installed the new one, and reported no error.
- **Cause.** A lighthouse detects such a list only by comparing it with its previous one. Spines cannot read lists, and even the lighthouses that refused it offered it in place of their own.
- **Fix.** A lighthouse offers only a list that it has installed. Before it downloads a version, it downloads the earlier ones that other lighthouses announce.
- **Rejected.** A lineage in the manifest, for spines to check. They would refuse the lists of an authority that was recovered from bundles alone.
- **Cost.** A starting lighthouse waits up to 3 s for a lighthouse that is down. A seized lighthouse can delay each list by 10 s.
- **Limit.** A lighthouse still installs such a list if it reaches no lighthouse of this release with the previous one in that time, which [starts with its lease](first-lighthouse-accepts-refused-list.md).
- **Test.** `TestLighthouseWithoutAListRefusesOneThatTheOthersHaveRefused` in `test/operations` fails without the fix.

[Revocation rows](../revocation-rows.md) have since replaced the mechanism that this entry describes.
