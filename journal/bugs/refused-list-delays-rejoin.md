# After a refused revocation list, each rejoin of a lighthouse took 15 s

- **Found by** an independent reviewer of [an earlier fix](lighthouse-serves-without-missed-list.md) (a model), with real routers. That fix caused it.
- **Symptom.** The lighthouses had refused the list of a restored authority. With one member down, each 5 s pause of a second one then stopped all calls for another 15 s, instead of 0.4 s.
- **Cause.** The router did not report the refusal to the distributor, which took the completed download for an installation in progress, and waited for it at every rejoin until the timeout.
- **Fix.** The router reports the version that it has refused. A rejoining lighthouse waits only for a later one, also if another lighthouse announces the refused one.
- **Cost.** None. No frame or file changes.
- **Tests.** `TestRefusedListDoesNotDelayTheRejoinOfALighthouse` (real routers) and `TestReturningLighthouseDoesNotAwaitAListThatItHasRefused` fail without the fix.

[Revocation rows](../revocation-rows.md) have since replaced the mechanism that this entry describes.
