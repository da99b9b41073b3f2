# A softphone that returned after 32 s did not ring for a waiting caller

- **Found by** an independent tester of the SDK and the gateways (a model).
- **Symptom.** baresip was killed, and started 44 s into a call's 60 s. It did not ring, and the caller got 480.
- **Cause.** The gateway gave the call up at the timeout of its INVITE, and an attempt that is claimed is not offered again.
- **Fix.** Until a softphone has rung, the gateway keeps the call, and repeats the same INVITE [when the softphone restarts](outage-rings-softphone-twice.md). A new INVITE could ring twice at a softphone that had only stalled.
  A 404 no longer ends the call either, because a restarted softphone sends one if the INVITE precedes its REGISTER.
- **Cost.** The report of such a call comes when its caller gives up, not after 32 s.
- **Tests.** `TestSoftphoneThatRestartsAfterTheTransactionTimeoutRings`, `TestRestartedSoftphoneThatRefusesItsOldContactRingsAfterItsRegistration`.
