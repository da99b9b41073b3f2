# Two members form no quorum after their witness crashes (open)

Found by a review of the journal and the documents (a model).

**Symptom.** A demoted member returns after the crash, and nothing rings.

**Cause.** A demotion ends only with the witness's confirmation.

**Fix.** None has been tried. A crashed witness looks like a partitioned one, whose report alone could let a member with a stale disk rejoin.

**Cost and limits.** The group waits for the witness or a forced recovery.

**Tests.** `TestDemotedMemberReplacesACrashedWitness`, expected to fail.
