# A rolling restart by the runbook made phones register

- **Found by:** an independent tester of privacy (a model), on real processes.
- **Symptom:** when each of four portals restarted as soon as the previous one was ready, 13 to 20% of the region's phones registered, and none elsewhere.
- **Cause:** a phone with one [redirect](../redirects.md) must return to its other portal, and delays that by up to 75 s. If its successor's portal drained meanwhile, it took that for a second failure, and attached elsewhere.
  The test waited 75 s after each portal, which the runbook does not. A sweep over seeds showed a second cause: if the response to the returning handshake was lost, the portal gave the next one a random delivery ID.
- **Fix:** a drain of the other portal makes the phone return at once. A successor's handshake replaces an earlier one that has carried no packet.
- **Cost:** if the awaited portal stays down while the other drains, the phone attaches elsewhere 3 s later than before.
- **Tests:** `TestRollingRestartCausesNoRegistration`, which now follows the runbook's timing, and `TestLostResponseOfARestartedPortalCausesNoRegistration`.
