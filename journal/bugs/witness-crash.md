# Open: two members form no quorum after their witness crashes

- **Found by** a review of the journal and the documents, and shown by an independent tester of the registry (models).
- **Symptom.** C is demoted, B's witness A crashes, and C returns. Nothing rings until A restarts, with any disk, or the operator forces a recovery.
- **Cause.** A demotion ends only with the witness's confirmation.
- **Failed attempt.** B ends the demotion after it has missed A for a minute. The group then serves, and loses an acknowledged registration if A was only
  cut off: `TestEndingADemotionWithoutTheWitnessLosesARegistration`.
- **Why no rule among the three members is safe.** Assume that B and C resume in finite time after A crashes, and that a witness admits a restarted member with any disk,
  as docs/replication.md promises.
  1. B and C cannot tell A's crash from a partition. A refused connection proves nothing, because a firewall sends the same. So they also resume
     while A is cut off, and acknowledge a registration.
  2. B now restarts with a disk from before that, and reaches A but not C.
  3. A and the new B see exactly what they would if B had been down since the partition began, and C were still lost. They must resume in that run,
     so they do in this one, without the registration. The superseded device rings.

  A witness whose role expires avoids step 3, but no longer admits a member that was down for longer, and so only exchanges one outage for
  another. It would also rest on a clock that may stop.
- **Second failed attempt: routing without a quorum.** An independent tester (a model) noted that the argument concerns only acknowledgments. While B is A's
  witness, nothing commits without B, so B could route invites without a lease until it next appends an entry. That was built, with A counting B's
  fence from each commit, and was dropped:
  - B forwards an invite and restarts, and a paused A resumes. A knows of no lease, and acknowledges a takeover 257 ms after that invite, which permits a second ring:
    `TestWitnessRoutesNoInviteThatItsNextBootLeavesUnfenced`.
  - Assuming a lease there delays acknowledgments by 10 s after each restart during a demotion, and needs a negotiation with earlier releases.
  - Even so, a B that is only cut off rings superseded devices without bound after a forced recovery: `TestIsolatedWitnessRoutesNoInviteAfterAForcedRecovery`.
    By reasoning, so does a replaced machine that still runs. The manual forbids both, but today a lease ends either within 3 s.

  No login, roam or wake would have committed in any case.
- **Third failed attempt: the spines as an arbiter.** Step 3 assumes that A consults nobody else. The same tester proposed that B ends a demotion alone once
  every spine has stored that, and that A asks a spine before it admits a restarted B. A prototype gave the registry an ideal arbiter, one register without delay
  or loss. B and C then resumed after A's crash. But a spine has no data that outlasts a restart, and both answers of one that has forgotten fail:

  | a restarted spine says | result after all spines have restarted, even one at a time |
  | --- | --- |
  | The demotion stands. | A admits B with an old disk, and an acknowledged registration is lost. |
  | The demotion has ended. | With C lost, A never admits a B that was down meanwhile. That works today: `TestWitnessAdmitsAMemberAfterAllSpinesHaveRestarted`. |

  A cannot renew the record, because it does not know whether B has ended the demotion. By reasoning, A would also need a spine at the moment of B's
  return, and one spine that is down would leave today's outage. Disks at the spines, which were not tried, would confine the two failures to their loss or restoration.
- **Test.** `TestDemotedMemberReplacesACrashedWitness`, expected to fail.
