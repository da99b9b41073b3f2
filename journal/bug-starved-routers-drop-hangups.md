# A starved portal dropped hang-ups

- **Found by** a review of the journal and the documents (a model).
- **Symptom.** While portals lacked CPU time, hang-ups took over 60 s, and attempts timed out without `busy`.
- **Cause.** A datagram that had waited 400 ms was dropped unopened, whatever it carried. So were keepalives, whose attachments then expired.
- **Fix.** The portal now opens such a packet, which costs far less than a reply. It forwards the frames of calls and renews leases. Up to a wait of 800 ms it also
  refuses invites and registrations, which ends their repetition and makes phones throttle. It still ignores handshakes, and answers no keepalive.
- **What remains.** Beyond a wait of 1.2 s the portal lacks the time even to decrypt, and drops everything. A phone that has lost both attachments needs a handshake first. A relay, spine or
  lighthouse that hardly runs reads its links in order, whatever the class.
- **Cost.** A late packet costs one decryption, and a late invite a reply.
- **Tests.** `TestStaleDatagramsReachThePortalAsLate`, and `TestStarvedPortal...` in `internal/core/portal`.
