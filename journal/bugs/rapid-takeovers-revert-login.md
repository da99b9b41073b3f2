# Rapid takeovers let an earlier holder revert a login after a loss of all disks

- **Found by** an independent tester of the lighthouses' state (a model).
- **Symptom.** Two devices logged in 80 times in 20 s, the group lost all disks, and a third device logged in. The earlier holder's `Resume` displaced it.
- **Cause.** Each change of device adds as much to the version as a second adds to the [version floor](../lost-data.md), so the version was a minute ahead of the floor after the loss.
- **Fix.** After an identity has skipped versions, the leader drops its requests that would skip more, for a tenth longer than the floor needs for that distance. Every member notes that time, so an election does not reset it.
- **Options.** A queued takeover could commit after the logout that its phone has sent since. Announcing the highest version to the spines would let one member raise the floor of all.
- **Cost.** An identity changes its device at most once in 1.1 s, which is less than an acknowledgment takes. A version that is already ahead stays so until the clock reaches it.
- **Test.** `TestLoginAfterRapidTakeoversAndALossOfDataStands`.
