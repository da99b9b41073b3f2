# Open: two members form no quorum after their witness crashes

- **Found by** a review of the journal and the documents, and shown by an independent tester of the registry (models).
- **Symptom.** C is demoted, B's witness A crashes, and C returns. Nothing rings until A restarts, with any disk, or the operator forces a recovery.
- **Cause.** A demotion ends only with the witness's confirmation.
- **Failed attempt.** B ends the demotion after it has missed A for a minute. The group then serves, and loses an acknowledged registration if A was only
  cut off: `TestEndingADemotionWithoutTheWitnessLosesARegistration`.
- **Why no rule is safe.** Assume that B and C resume in finite time after A crashes, and that a witness admits a restarted member with any disk,
  as docs/replication.md promises.
  1. B and C cannot tell A's crash from a partition. A refused connection proves nothing, because a firewall sends the same. So they also resume
     while A is cut off, and acknowledge a registration.
  2. B now restarts with a disk from before that, and reaches A but not C.
  3. A and the new B see exactly what they would if B had been down since the partition began, and C were still lost. They must resume in that run,
     so they do in this one, without the registration. The superseded device rings.

  A witness whose role expires avoids step 3, but no longer admits a member that was down for longer, and so only exchanges one outage for
  another. It would also rest on a clock that may stop.
- **Test.** `TestDemotedMemberReplacesACrashedWitness`, expected to fail.
