# Codes from a clock that was ahead expired late

- **Found by** a developer (a model), while fixing [their deletion](issuer-clock-deletes-codes.md).
- **Symptom.** A code that `issuer invite` created with a clock one year ahead stayed valid one year longer.
- **Cause.** Nothing checked the command's clock, and the database did not hold the code's lifetime.
- **Fix.** `invite` stores its time and the expiry. The service takes the next ping whose time agrees with its own within an hour. If the command's time is over an hour
  later, the codes' lifetime counts from that ping. Either way the service then deletes the two times.
- **Rejected.** A stored time, or an earlier ping. An idle or isolated service leaves those behind, and would shorten right codes.
- **Cost.** One more transaction after each `invite`. If the service and a lighthouse are equally far behind at that ping, they shorten right codes [until they are corrected](clocks-behind-expire-codes.md).
  Lighthouses of 569f4cb state no time, so the correction waits for their upgrade.
- **Tests.** `TestCodeFromAClockAheadExpiresAfterItsLifetime` fails without the fix. `TestIdleServiceCorrectsOnlyTheExpiriesFromAClockAhead` covers outdated pings.
