# An awake callee dropped the invites of a new signer

- **Found by** two independent testers of recent fixes (models).
- **Symptom.** For about 30 s after `rotate add` and `activate`, a reissued member's calls to awake phones rang late. Cancelled ones were not shown.
- **Cause.** The callee learned of the new directory only at its next keepalive, and dropped the invite until then.
  [Sealing with the installed certificate](bug-invite-carries-replaced-certificate.md) exposed that for running callers.
- **Attempt, not kept.** The callee kept an invite whose only defect was an unlisted signer, and asked its portals for their directory version. The testers' scripts passed.
  But each such invite, also of a blocked or denied caller, caused heartbeats of the callee, up to one in 0.5 s. Nobody has checked by a dump that they do not mark it at its portals.
- **Untried.** Keeping the invite without those heartbeats, until the next keepalive brings the directory.
- **Open.** The procedure now waits a minute after `add`, with which all calls rang at once. The regression stays, because the earlier bug lost calls with the documented steps.
- **Test.** `TestCancelledInviteOfANewSignerIsShownAsMissed` in `internal/core/phone` is expected to fail.
