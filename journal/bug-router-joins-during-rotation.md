# A router that joins during a key rotation lacks the outgoing key (open)

**Found by** a review of the journal and the documents (a model).

**Symptom.** One publication rotates a group's keys, and the next adds a member before the rotation is complete. The new member cannot open the old
key's handles, which are in use for up to two more minutes.

**Cause.** The authority destroys the old key when it publishes the rotation.

**Rejected.** Keeping that key for first bundles. The authority is offline and cannot tell whether the routers have erased it, so a replacement router
would make a seized key valid again. A safe fix has the new router wait for its group's rotation to end. That has not been tried.

**Test.** `TestRouterThatJoinsDuringARotationOpensHandlesInUse` in `internal/config/authority`, expected to fail.
