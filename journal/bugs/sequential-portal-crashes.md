# Calls rang late after a phone's two portals crashed in turn

- **Found by** a review of the journal and the documents (a model).
- **Symptom.** In the simulated network, calls rang up to 24 s late when a callee's two portals crashed 40 s apart.
- **Cause.** A phone replaces one lost portal after up to 75 s, so that a lighthouse's log shows less clearly who was at that portal
  ([portal-loss.md](../portal-loss.md)). It found the second crash only at its next keepalive.
- **Fix.** During that delay the phone sends its remaining portal a heartbeat after each 750 ms of silence. A lost one starts a keepalive exchange, whose first timeout ends the delay.
- **Failed attempt.** Without the delay all 20 seeds ring at once, but the portal's phones register in a burst.
- **Cost.** Up to 100 small packets, and a radio that stays awake for up to 75 s, for each lost portal. A throttled phone sends none.
- **A silent first portal.** It sends no reset, so the watch started only after the phone's own keepalives. With two portals that went silent 40 s apart, an independent tester (a model) saw
  11 of 48 calls ring 13 to 18 s late. Now relays report a portal that has had no link for 4 s. If all agree, the other portals tell all their phones, and those of the lost portal send it a keepalive.

  | Time between the faults | Late rings of 20 before | After, if the first portal crashes | If it is cut off |
  | --- | --- | --- | --- |
  | 10 s | 16 | 15 | 16 |
  | 20 s | 15 | 0 | 9 |
  | 30 s | 11 | 0 | 0 |
  | 40 s | 7 | 0 | 0 |

- **A leak in the first version.** In a region of three portals it put 56 of 62 registrations into 10 s, against 15 before. The delay now starts when the phone's own keepalives would have given the portal up,
  which gives 15 again.
- **Cost of the notice.** One packet per attachment of the region for each lost portal, and a longer watch. A portal that throttles sends none, nor does one with a relay of 569f4cb.
- **What remains, and is open.** A phone that loses its second portal within 30 s of the first can be unreachable until its next keepalive. Once both are gone, no router has its address, and
  [more keepalives](../portal-loss.md) only shorten the time. [Under overload](refused-replacement-delays-calls.md) that time has no bound.
- **Tests.** `TestCallRingsPromptlyAfterSequentialPortalCrashes`, `TestCallRingsPromptlyAfterSequentialSilentPortalCrashes`. `TestRandomLossSeldomEndsTheWaitForAReplacement` and
  `TestNoticeOfALostPortalCausesNoBurstOfRegistrations` check that the delay stays. `TestCallRingsPromptlyAfterAlmostSimultaneousPortalCrashes` is expected to fail.
