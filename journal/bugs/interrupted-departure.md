# The wait for confirmed detaches lost attachments and acknowledgments

- **Found by** an independent tester of privacy (a model), on real routers. Both bugs came with [that wait](short-lease-marks-slow-callee.md), and no release had them.
- **Symptom.** Above a round trip of 1.5 s, a lost burst of detaches and a call before their repetition left two attachments with one IP address at a portal for a whole lease.
  From 400 ms, the next process got a report again that the application had acknowledged in the last round trip of `Suspend`.
- **Cause.** A phone that left the wait discarded its unconfirmed attachments. A phone that stayed in it had no route for an acknowledgment, and still completed the suspension.
- **Fix.** A phone that leaves the wait repeats the detaches, and keeps those attachments as predecessors. An acknowledgment ends the wait too, and the phone registers and suspends again.
- **Rejected.** A saved acknowledgment would put a call into the profile. A suspension that skips the wait while a report is unacknowledged would bring the leak back for such applications.
- **Cost.** An interrupted wait sends up to six more detaches, and two requests for neighbors. An acknowledgment during it costs two handshakes and a registration, and delays `Suspend` by about five round trips.
- **Tests.** Those of `cancelled_departure_test.go`.
