# Calls rang late after a phone's two portals crashed in turn

- **Found by** a review of the journal and the documents (a model).
- **Symptom.** In the simulated network, calls rang up to 24 s late when a callee's two portals crashed 40 s apart.
- **Cause.** A phone replaces one lost portal after up to 75 s, so that a lighthouse's log shows less clearly who was at that portal
  ([portal-loss.md](portal-loss.md)). It found the second crash only at its next keepalive.
- **Fix.** During that delay the phone sends its remaining portal a heartbeat after each 750 ms of silence. A lost one starts a keepalive exchange, whose first timeout ends the delay.
- **Failed attempt.** Without the delay all 20 seeds ring at once, but the portal's phones register in a burst.
- **Cost.** Up to 100 small packets, and a radio that stays awake for up to 75 s, for each lost portal. A throttled phone sends none.
- **What remains.** A phone that loses its second portal before it has noticed the first loss is unreachable until its next keepalive: no router keeps its address.
  This is open: with two portals that went silent 40 s apart, an independent tester (a model) saw 11 of 48 calls ring 13 to 18 s late.
  `TestCallRingsPromptlyAfterSequentialSilentPortalCrashes` is expected to fail. Under overload a
  portal can refuse the replacement repeatedly, for up to 90 s each time, and the phone then does not watch.
- **Tests.** `TestCallRingsPromptlyAfterSequentialPortalCrashes`. `TestRandomLossSeldomEndsTheWaitForAReplacement` checks that the watch keeps the delay.
