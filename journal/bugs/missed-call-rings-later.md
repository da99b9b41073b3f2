# A call that had been reported as missed rang three minutes later

- **Found by** an independent tester with a checker of its own (a model).
- **Symptom.** A sleeping phone dialed, and lost its link for 95 s after the first packet. The callee was told `missed`. At 205 s the same call ID rang and connected.
- **Cause.** The provisional invite had already sent the call ID, but the attempt's age and timeout restarted at the wake's commit. An ID could be in use for 240 s, and the lighthouses remembered it for 130 s.
- **Fix.** The age and the timeout start at most 10 s after the provisional invite, and the lighthouses remember an ID for those 10 s longer. Counting from the invite itself would show every caller's round trip in the age.
  A new call ID after the outage would make one attempt both a missed call and a ring.
- **Cost.** A lighthouse keeps 8% more call IDs. Callers with a released phone still have the fault.
- **Tests.** `TestAttemptThatWasReportedDuringItsCallersOutageNeverRings`.
