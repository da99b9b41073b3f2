# Open: `issuer invite` with a clock that is ahead deletes valid codes

- **Found by** an independent tester (a model), by reading. A developer reproduced it.
- **Symptom.** Codes that had expired by the wrong clock are refused after its correction. Their members need new ones.
- **Cause.** `invite` deletes expired invitations by its own clock, which nothing checks.
- **No fix was tried.** Using the previous command's time would survive only one wrong command. An untried idea: lighthouses state their time in their
  pings, and only the service deletes, by the earlier of the two clocks.
- **Test.** `TestInvitationsWithAClockAheadKeepValidCodes`, expected to fail.
