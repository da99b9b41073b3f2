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
  lighthouse that hardly runs reads its links in order, whatever the class, so a hang-up can still be [late](end-of-call-arrives-late.md).
- **Failed attempt.** Opening every packet up to a wait of 4 s, and refusing each invite, passes the open test. In the last 25 s of the portals' starvation, 94% of the attempts that ended as `busy` or
  `timed_out` still timed out, against 98% in two runs without it. The portal lacks the time for those replies, and would take it from hang-ups, so the change was dropped.
  That run had no late hang-up, against 4 and 5 of about 600, so it does not show that cost.
- **Artifacts of the load test.** Outcomes were over 3 s late for 38 to 539 of about 158,000 attempts. The process that holds the flooding phones then lacks CPU time itself: as the routers recovered,
  its dial loop of 60 ms paused for 4 to 6 s, and in the run examined its timeouts were late while those of the other processes were not. Three phones did not settle within 100 s, all of which lay in the 142 s of
  starvation. They settled within 3 s of its end.
- **Cost.** A late packet costs one decryption, and a late invite a reply. While short frames alone exceed a portal's capacity, it renews no lease.
- **Tests.** `TestStaleDatagramsReachThePortalAsLate`, `TestCallEndsByPacketsThatAStarvedPortalOpens`, and in `internal/core/portal` `TestStarvedPortal...` and
  `TestPortalThatCannotOpenAllPacketsCarriesAHangup`. `TestPortalThatCannotOpenAllPacketsRefusesAnInvite` is expected to fail.
