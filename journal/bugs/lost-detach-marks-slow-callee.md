# One lost detach showed a callee for up to 17 s

- **Found by** an independent tester of privacy (a model), in the dumps of real portals.
- **Symptom.** An ignored call woke a phone, which suspended at once and lost one detach. A portal had its address with a short lease for 10.5 s after the call at a round trip of 600 ms, and for 17 s at 2 s.
  With a due renewal and the issuer down, it was 12.6 s on a fast link.
- **Cause.** The suspension started [a new lease of 8 s](../attachment-proofs.md), and itself followed the call by several round trips or by the renewal's timeout. The test counted from the end of the suspension.
- **Fix.** That lease is 4 s plus the round trip, and the phone repeats it while it waits. A link with a repair timeout over 400 ms also carries each detach three times.
- **Rejected.** Copies of the detach on every link would add packets to each call, and a burst of losses takes them all.
- **Cost.** A suspension on a slow link has four more packets. One that waits longer than a second sends two packets a second, until it is 4 s old. A gap of coverage that starts with a suspension erases the attachments after 4 s in place of 8.
- **Later.** A slow link now [confirms its detaches](short-lease-marks-slow-callee.md).
- **Test.** `TestLostDetachDoesNotProlongTheTraceOfACall`.
