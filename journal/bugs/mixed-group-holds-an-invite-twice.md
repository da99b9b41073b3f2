# A group with members of two releases held an invite twice

- **Found by** an independent tester of fixes (a model).
- **Symptom.** During the upgrade from 569f4cb, nearly every call to a suspended phone caused two pushes, and 7 of 30 rang 15 s after the caller had cancelled.
- **Cause.** [The attempt's ID now hashes the tag](resealed-invite-pushes-twice.md), and 569f4cb hashes the box. The group held one invite under two IDs, and a CANCEL marked only one.
- **Fix.** Each copy of an invite carries the field `0x95`. A member that receives a copy without it hashes the box for as long as that link lasts.
- **Rejected.** Always hashing the box brings back the second push at each move. A CANCEL shows no call ID by which a lighthouse could find the other copy.
- **Cost.** A copy is 2 bytes longer.
- **Second fix.** A member learned of the older release only from its first copy on each link, so the first attempts still got two IDs. It now also sees the release in the
  registry's session, whose frames have no status in 569f4cb. An attempt that is held under the box's ID keeps it when that member is upgraded. That costs a second hash for each invite.
- **Third fix.** A restarted member that had not yet met the older one hashed the tag. A member of unknown release now counts as older. That alone brought back the second
  push at a key rotation whenever one member was down and another had restarted. Each frame of the registry therefore says whether the third member is upgraded (optional field `0x83`).
  An attempt that is held under the tag's ID now keeps it too. That costs 2 bytes in each such frame.
- **A wrong guess.** Two members that restart together while the third is down seemed to hash the box until it returns. A test showed that they serve nothing until then.
  Only a forced recovery lets them.
- **Fourth fix.** One bit of each checkpoint's end record says that both other members are upgraded (`TestMembersKnowTheReleaseOfALostMemberAfterAForcedRecovery` failed before).
  A member that returns to 569f4cb counts as older from its first frame. One that was lost before any such checkpoint counts as older until it is replaced.
- **Tests.** `TestAttemptIDMatchesALegacyMemberBeforeItsFirstFrame`, `TestAttemptCausesOnePushAcrossARotationAfterARestartWhileAMemberIsDown`,
  `TestAttemptIDMatchesALegacyMemberUntilItsUpgrade`, `TestFirstAttemptIDMatchesALegacyMember`. The latter first expected the box's ID in a group without any older
  member, which would bring back the second push at each move. It now has such a member.
