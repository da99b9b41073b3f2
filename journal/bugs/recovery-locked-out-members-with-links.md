# A recovery of the authority locked out members who had joined by link

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** A member joined with a portal link after `rotate add`. The authority was then recovered from an earlier backup, and from its second start the phone stayed `logging_in`.
- **Cause.** The link named only the lost key, and the recovered authority signs with the one before. The phone accepted that directory, but at each start verified it against the link's key alone.
- **Fix.** The stored directory records the bootstrap file's keys under which the phone has accepted it, and stays trusted while those are unchanged. New links name all trusted keys.
- **Cost.** A link is 34 bytes longer for each other trusted key during a rotation. A phone that has only a link of an earlier release, and no directory, still needs a bootstrap file after such a recovery.
- **Tests.** `TestPhoneThatJoinedByLinkTrustsARecoveredAuthority`.
