# Each publication prolonged the use of seized keys

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** A publication 90 s after a revocation kept the seized group keys valid for 211 s instead of 120 s. Publications less than 2 minutes apart kept them indefinitely.
- **Cause.** A new version replaced the rollout with its timer, and inherited all outgoing keys.
- **Fix.** A router keeps the erasure time of a rollout in which all portals have activated. At that time it erases the outgoing keys before that version's generation, whatever the stage of the later version.
- **Cost.** None. The time is not stored, so a router that restarts during the later rollout erases the keys at the end of that.
- **Tests.** `TestReplacedKeysAreErasedAlthoughPublicationsContinue`, `TestLaterUpdateNeitherDelaysNorHastensTheErasureOfKeys`, `TestKeysOfAnEarlierUpdateAreErasedBeforeThoseOfTheInstalledOne`.
