# A call that had rung was shown as missed after a logout

- **Found by** an independent tester of histories (a model).
- **Symptom.** Ring, log out, restart: the call appeared in `MissedCalls`.
- **Cause.** A phone with a push token kept its call IDs only in the record for its wake, which a logout discards.
- **Fix.** Every phone saves them in the separate record. The explorer omits a `missed` event only if a restored backup or a second process lacks that ring.
- **Restored backups.** Invites that stay for 2 minutes would reach a restored profile again. A phone with a push token therefore marks its ring or
  refusal for its own lighthouses, which erase the invite. That costs 2 bytes, and one notice to each other member.
- **Open.** If all of the ring's responses are lost as well, the restored phone shows the call as missed. Its storage and every router then have the
  same state as after a kill just before the invite's arrival, when the call must be shown. No fix can serve both.
- **Attempts to refute that**, by a reviewer (a model), none of them built:
  - The phone saves a claim, and rings once its lighthouses have confirmed it. A kill between the confirmation and the ring, followed by a restore, then leaves the
    same state as a ring. That only moves the ambiguity, and adds a round trip to every ring.
  - The profile detects a restore by its files' inodes, as the issuer does, and then shows no earlier call. A phone that was killed before the invite and then
    restored has the same state, and would lose a call that nobody has seen.
- **Tests.** `TestCallThatRangBeforeALogoutIsNotMissedAfterARestart`, `TestRestoredBackupDoesNotShowACallThatRangAsMissed`, and
  `TestRestoredBackupDoesNotShowAnUnconfirmedRingAsMissed`, which is expected to fail.
