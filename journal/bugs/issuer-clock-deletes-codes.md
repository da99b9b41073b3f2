# `issuer invite` with a clock that was ahead deleted valid codes

- **Found by** an independent tester (a model), by reading. A developer reproduced it.
- **Symptom.** Codes that had expired by the wrong clock were refused after its correction. Their members needed new ones.
- **Cause.** `invite` deleted expired invitations by its own clock, which nothing checked.
- **Fix.** Lighthouses state their time in their pings, in a field that was zero. Each transaction of the service stores the earlier of that time and its own,
  rounded down to the day. `invite` deletes only what has expired both by that time and by its own clock.
- **Rejected.** Using the previous command's time would survive only one wrong command.
- **Cost.** An expired code is refused as before, but stays in the database until an `invite` that follows a transaction of the service on a later day. Nothing is
  deleted while all lighthouses run an earlier release.
- **Related.** A code that the wrong clock created [expired late](issuer-clock-extends-codes.md).
- **Tests.** `TestInvitationsWithAClockAheadKeepValidCodes` fails without the fix. `TestPingConfirmsTheExpiryOfACode` shows that expired codes are still deleted.
