# Open: a group with members of two releases holds an invite twice

- **Found by** an independent tester of fixes (a model).
- **Symptom.** During the upgrade from 569f4cb, nearly every call to a suspended phone caused two pushes, and 7 of 30 rang 15 s after the caller had cancelled.
- **Cause.** [The attempt's ID now hashes the tag](bug-resealed-invite-pushes-twice.md), and 569f4cb hashes the box. The group held one invite under two IDs, and a CANCEL marked only one.
- **Fix.** Each copy of an invite carries the field `0x95`. A member that receives a copy without it hashes the box for as long as that link lasts.
- **Rejected.** Always hashing the box brings back the second push at each move. A CANCEL shows no call ID by which a lighthouse could find the other copy.
- **Cost.** A copy is 2 bytes longer.
- **Still open.** A member learns of the older release only from its first copy on each link. An attempt that is under way then, or when that link ends, can still get two IDs.
  Not tried: announcing the release in the link's handshake.
- **Tests.** `TestAttemptIDMatchesALegacyMemberUntilItsUpgrade`. `TestFirstAttemptIDMatchesALegacyMember` is expected to fail.
