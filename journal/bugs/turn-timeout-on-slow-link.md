# The SIP gateway could not call on a slow link

**Found by** an independent tester of the SIP gateway (a model).

**Symptom.** Every call got 503 at a round trip of 0.85 s behind a proxy, 1.1 s over TLS, or 2.1 s over UDP.

**Cause.** An allocation takes up to five round trips, and had a fixed timeout of 4 s.

**Fix.** The gateway adds five of the phone's round trips to its portals, which the SDK now reports in `GetRoundTrip`.

**Cost.** A silent server takes that much longer to fail. All attempts still share 20 s, because the softphone's transaction ends at 32 s.

**Test.** `TestTimeoutsCoverTheRoundTripsOfASlowLink` in `turnclient`.
