# An issuer with a wrong clock signed memberships that outlasted their revocations

- **Found by** an independent tester of the operator's tools (a model), by reading.
- **Symptom.** A certificate from a clock more than 30 days ahead would be valid again once its revocation entry had expired.
  A clock far behind gave certificates that had already expired.
- **Cause.** Lighthouses passed on every reply. A wrong clock at the issuer only raised an alert.
- **Fix.** A reply states the issuer's time in an optional field, and a lighthouse drops one that is more than a day from its own, counted as `issuer_clock`.
  The phone repeats its request.
- **Limit.** An issuer that is behind may still mark an expired code as redeemed. The code is refused once the clock is right.
- **Test.** `TestReplyFromAWrongClockReachesNoPhone` in `internal/core/lighthouse`.
