# A rotation of the core's keys during a cut lost hang-ups, and delayed rings after the repair

- **Found by** an independent tester of call histories (a model).
- **Symptom.** A withheld caller hung up during a cut, in which the core replaced its keys. In 9 of 12 calls the callee stayed connected. Idle global members in that region did not ring for up to 40 s after the repair.
- **Cause.** A dormant end relied on its peer's probe or query. The probe's handle had lost its key, and the callee of a withheld call sends no query. A caller outside did not resume its end when the peer's home returned.
  One inside sent it to a retired key, and did not repeat it with the new directory.
  The core had also erased the keys of the region's bindings, whose phones waited for their next keepalive, and then for up to 30 s more.
- **Fix.** A phone resumes its ends when their peer's home returns, and when a directory or a commit brings new keys. It checks its directory when a handle has expired.
  A phone that a cut has stopped checks it at the repair, and registers at once if its keys have changed.
- **Cost.** One keepalive for each such phone at a repair. Its registration is background work, which the relays pace.
- **Limit.** If a portal announces the repair before it has the update, a phone still learns of that only at its next keepalive. A caller outside learns of the repair in the same way, within 64 s.
  A withheld call through a hotline [stays cut](../../docs/known-issues.md#calls-that-stay-connected), because neither party can address the other by identity.
- **Tests.** `TestOperatorsHangupReachesANamedCallerAfterAMissedRotation`, `TestHangupInACutArrivesAfterARotationInTheCore`, `TestGlobalMembersRingSoonAfterACutInWhichTheCoreHasRotatedItsKeys`.
