# A phone of 569f4cb showed an answered call as missed after a logout

**Found by** an independent tester of the upgrade (a model), in 9 of 9 runs with new routers and 0 of 7 with old ones.

**Symptom.** The phone woke for a call, answered it, logged out and was started again within 2 minutes. It showed that call as missed.

**Cause.** A held invite stays until the callee's verdict, and is released after each registration of the device. That release sends no verdict,
and forgets its rings at a logout. Its own lighthouses erased an invite after the first release.

**Fix.** Each member erases the device's invites when it applies a logout, unless a registration has stated that the phone sends verdicts.
An invite also stays if the logout directly replaces the suspended version, because the phone cannot have received it.

**Rejected.** Erasing at every logout would lose the missed call of a current phone whose release was lost.

**Cost.** An old phone that logs out after its releases were lost never shows that call, as with its own routers.

**Test.** `TestLogoutErasesOnlyInvitesThatWereSentToAPhoneWithoutVerdicts` in `internal/core/lighthouse`.
