# An awake callee dropped the invites of a new signer

- **Found by** two independent testers of recent fixes (models).
- **Symptom.** For about 30 s after `rotate add` and `activate`, a reissued member's calls to awake phones rang late. Cancelled ones were not shown.
- **Cause.** The callee learned of the new directory only at its next keepalive, and dropped the invite until then.
  [Sealing with the installed certificate](invite-carries-replaced-certificate.md) exposed that for running callers.
- **Attempt, not kept.** The callee kept an invite whose only defect was an unlisted signer, and asked its portals for their directory version. The testers' scripts passed.
  But each such invite, also of a blocked or denied caller, caused heartbeats of the callee, up to one in 0.5 s. Nobody has checked by a dump that they do not mark it at its portals.
- **Fix.** The callee keeps the caller and certificate of such an invite in memory, with no frame or timer. If a regular keepalive brings a directory that lists the signer,
  the attempt is screened, and shown as missed at its cancellation or timeout. Only a later transmission can ring. The report sends no dismissal, which would mark the phone at its portal.
  An invite without an age is treated alike.
- **Cost.** Up to 16 entries for about two minutes, and their signature checks at each new directory. A member can fill them with forged certificates. That evicts nothing, but further such invites are dropped as before.
- **Open.** The call still rings only after that keepalive, so the procedure waits a minute after `add`. It is lost if the phone closes or suspends first, and does not resume in the same process within two minutes.
  Saving the entry would let a forged invite write a caller's identity to the profile. `TestInviteOfANewSignerIsShownIfThePhoneClosesBeforeItsKeepalive` is expected to fail.
- **Tests.** `TestCancelledInviteOfANewSignerIsShownAsMissed`, `TestInviteOfANewSignerIsShownOnceWithoutARingOrAFrame` and `TestForgedInvitesEvictNothingAndAreErased` in `internal/core/phone`.
