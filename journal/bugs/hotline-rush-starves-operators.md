# A lasting rush starved a hotline's operators and its standby

- **Found by** an independent tester of the clients (a model).
- **Symptom.** At 60 callers a second, ten operators fell from 30 to about 5 calls per 10 s, hundreds of callers got `gone`, and a standby displaced the healthy instance.
- **Cause.** The hotline deferred its excess callers. They repeated their invites until their timeouts, and the deferral also applied to claims in progress, to ended calls and to reports.
  The phone's budget for rejections assumed one call, so the hotline exceeded its quota, and routers dropped referrals and batches. A standby that had not connected yet counted as a caller.
- **Fix.** The hotline decides once on each invite, and refuses the excess as busy. Its phone counts its frames, and gives admissions and rejections only what its calls leave. A standby's proof, a ticket and a ringing callback take precedence.
  An operator repeats a refused report after 300 ms. A first version asked the queue for its callbacks under the phone's mutex, and deadlocked in a rush.
  A second had no allowance for a burst, and refused 14 of 200 callers who dialed within 2 s.
- **Cost.** A caller beyond the burst gets `busy` instead of a late position. The first threshold also [refused some of 20 callers a second](hotline-refuses-below-its-rate.md).
- **Tests.** `TestLastingRushKeepsTheHotlineWithinItsQuota`, `TestAdmissionKeepsTheFramesForAFloodOfInvitesWithinTheQuota`, `TestRushRefusesNewCallersAndNoOperatorOrStandby`.
