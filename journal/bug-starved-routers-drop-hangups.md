# A starved portal dropped hang-ups

- **Found by** a review of the journal and the documents (a model).
- **Symptom.** While portals lacked CPU time, hang-ups took over 60 s, and attempts timed out without `busy`.
- **Cause.** A datagram that had waited 400 ms was dropped unopened, whatever it carried. So were keepalives, whose attachments then expired.
- **Fix.** The portal now opens such a packet, which costs far less than a reply. It forwards the frames of calls and renews leases. Up to a wait of 800 ms it also
  refuses invites and registrations, which ends their repetition and makes phones throttle. It still ignores handshakes, and answers no keepalive.
- **Measured.** One run before and one after, in which each level in turn ran for about 1 ms in 350 or 850 under a flood of calls, for 35 s. Hang-ups that took over 60 s: 3 of 463 before, and 1 of 497 after.
  Attempts that timed out: 36% and 30%. Other fixes lie between the runs, and the counts are too small to show the effect of this one.
- **Second fix.** Beyond a wait of 1.2 s the portal lacks the time to decrypt everything, and dropped every packet. Two guesses had kept that: that a frame is useless after 2 s, which holds only
  for an invite, and that only the ciphertext shows the class. A call's frame may wait 5 s, and its size shows enough: an end or a probe has 288 to 354 bytes, a keepalive 60, a registration 482 and a short invite 577.
  Up to a wait of 4 s the portal now opens the packets of the first size. It keeps no new state. In one more run, 0 of 248 hang-ups took over 60 s, which again is too few to show the effect.
- **What remains, and is open.** A portal that can afford no reply sends no `busy`, so attempts time out. A phone that has lost both attachments needs a handshake first. A relay, spine or
  lighthouse that hardly runs reads its links in order, whatever the class, so a hang-up can still be [late](bug-end-of-call-arrives-late.md).
- **Cost.** A late packet costs one decryption, and a late invite a reply. While short frames alone exceed a portal's capacity, it renews no lease.
- **Tests.** `TestStaleDatagramsReachThePortalAsLate`, `TestCallEndsByPacketsThatAStarvedPortalOpens`, and in `internal/core/portal` `TestStarvedPortal...` and
  `TestPortalThatCannotOpenAllPacketsCarriesAHangup`. `TestPortalThatCannotOpenAllPacketsRefusesAnInvite` is expected to fail.
