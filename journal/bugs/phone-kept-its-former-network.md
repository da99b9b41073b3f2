# A phone of a new network kept using the seized one's portals

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** After a member had installed a new network's bootstrap file, the phone kept connecting to the old network's unlisted portals, and could not log in.
- **Cause.** The installation replaced only the bootstrap file, and nothing checked the signer of a stored link.
- **Fix.** Whoever takes the profile's lock first deletes the links that no current or retired key of the network has signed. If the stored directory is of another network, it also deletes that,
  the block, the suspension with its route, the pending hang-ups and the sign-in at a hotline. The installation itself deletes nothing, because a running phone would write its state again,
  and a wrong file can be replaced before the next start. Only verified endorsements relate two networks, because a seized authority can list any key as its own.
- **Cost.** Each start verifies the bootstrap file once more. The profile keeps its device ID, its registration's version and its membership certificate, none of which leads to a router.
- **Tests.** `TestProfileKeepsNothingOfItsFormerNetwork`, `TestLinksAndStateOutlastEveryReplacementOfTheAuthorityKey`.
