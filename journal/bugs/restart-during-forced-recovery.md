# A restart of the second member stalled a forced recovery

- **Found by** an independent tester of the registry (a model), by reading. It was reproduced in virtual time.
- **Symptom.** The group stayed down if the second member restarted between the start of the recovery and the demotion of the third.
- **Cause.** The recovery included one boot of that member. The next boot waited for the absent third member.
- **Fix.** While its order stands, the forced member repeats the recovery with the new boot. Afterwards it admits the new boot if it has never
  had a session with the third member, which then cannot have been in any quorum.
- **Test.** `TestForcedRecoveryEndsIfTheSecondMemberRestartsAtAnyStep`.
