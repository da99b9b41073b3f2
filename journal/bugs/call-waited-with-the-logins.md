# A call to a suspending phone waited with the logins

- **Found by** tracing the late rings after the repair of a cut.
- **Symptom.** Calls to phones that had been in a call when the cut began rang after 3 to 20 s, or not at all. Any storm on the uplink had the same effect on a phone that was suspending.
- **Cause.** Such a phone rings only after a new registration, either because it abandons the suspension or because it renews its tenure. It still has its portals, so that registration counted as background work.
  A phone also started the renewal during the cut, and so accepted no invite until it committed.
- **Fix.** Both registrations have the priority of an admitted call. A suspension that needs a new tenure waits for the repair.
- **Cost.** None was measured.
- **Tests.** `TestPhoneThatAbandonsItsSuspensionForACallRegistersAsThatCall`, `TestPhoneThatCouldNotSuspendDuringACutRingsAfterTheRepair`.
