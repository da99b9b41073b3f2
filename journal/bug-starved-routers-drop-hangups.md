# A starved portal dropped hang-ups

- **Found by** a review of the journal and the documents (a model).
- **Symptom.** While portals lacked CPU time, hang-ups took over 60 s, and attempts timed out without `busy`.
- **Cause.** A datagram that had waited 400 ms was dropped unopened, whatever it carried. So were keepalives, whose attachments then expired.
- **Fix.** The portal now opens such a packet, which costs far less than a reply. It forwards the frames of calls and renews leases. Up to a wait of 800 ms it also
  refuses invites and registrations, which ends their repetition and makes phones throttle. It still ignores handshakes, and answers no keepalive.
- **Measured.** One run before and one after, in which each level in turn ran for about 1 ms in 350 or 850 under a flood of calls, for 35 s. Hang-ups that took over 60 s: 3 of 463 before, and 1 of 497 after.
  Attempts that timed out: 36% and 30%. Other fixes lie between the runs, and the counts are too small to show the effect of this one.
- **What remains, and is open.** Beyond a wait of 1.2 s the portal lacks the time even to decrypt, and drops everything. A phone that has lost both attachments needs a handshake first. A relay, spine or
  lighthouse that hardly runs reads its links in order, whatever the class.
- **Cost.** A late packet costs one decryption, and a late invite a reply.
- **Tests.** `TestStaleDatagramsReachThePortalAsLate`, and `TestStarvedPortal...` in `internal/core/portal`. `TestPortalThatCannotOpenAllPacketsCarriesAHangup` is expected to fail.
