# `submit` confirmed a revocation that was not in effect

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** After the authority was restored from a backup, `mist router submit` printed that every group had committed the list, and the revoked member kept calling.
- **Cause.** The restored authority signed a version number for the second time. Routers and `submit` compared only that number, and also took the commit of a higher version for that of their own list.
- **Fix.** Announcements and `/status` carry the digest of the sender's list. A report of a commit counts only for the same digest, and `submit` waits for the digest of its own file.
  `mist status` reports two lists of one version, and `recover` asks for a list of each home. The lists do not converge by themselves, because only the authority can sign their union.
- **Cost.** An announcement of a router that holds a list is 34 bytes longer. `submit` confirms a list only once the routers that report its commit are upgraded.
- **Tests.** `TestCommitOfAnotherListDoesNotConfirmTheHeldOne`, `TestListsOfOneVersionOnBothSidesOfACutAreNotConfirmed`, `TestSubmissionFailsIfTheLighthousesHaveAnotherListOfItsVersion`.
