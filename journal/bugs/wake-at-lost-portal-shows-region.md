# A wake that drew a dead portal showed its region to a lighthouse

- **Found by:** an independent tester of privacy (a model), on real processes.
- **Symptom:** with one of a region's four portals down, 11 to 16 of its 30 woken phones had two new rows on a lighthouse's disk, and none of another region's.
- **Cause:** a phone asked for a [redirect](../redirects.md) only for an attachment that it had once established. A wake whose second handshake failed attached elsewhere and registered again. So did one whose
  successor arrived before the acknowledgment, or during its suspension.
- **Fix:** a request names a reserved token for a handshake that is still in progress, also if it is no early request. If that portal is reported lost, refuses as closed, or ignores five handshakes, the next attachment is the token's successor.
  A committed request no longer prevents a redirect.
- **Cost:** a wake that draws a dead portal which nobody has reported yet has one portal for about 3.5 s, and had for 1.1 s. Its redirect stays at the relays for 10 to 20 minutes, among those of the failed portal's other phones.
- **What remains:** a thin link registers again if the portal is only blocked. A lost response beside the dead portal was [a further case](lost-response-registers-twice.md).
- **Tests:** `TestWakeAtAFailedPortalRegistersOnce`, `TestSuccessorOfAReservedTokenReceivesCalls`, `TestLostHandshakesOfAWakeCauseNoRedirect`.
