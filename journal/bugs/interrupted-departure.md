# The wait for confirmed detaches lost attachments and acknowledgments

- **Found by** an independent tester of privacy (a model), on real routers. These bugs came with [that wait](short-lease-marks-slow-callee.md), and no release had them.
- **Symptom.** Above a round trip of 1.5 s, a lost burst of detaches and a call before their repetition left two attachments with one IP address at a portal for a whole lease.
  From 400 ms, the next process got a report again that the application had acknowledged in the last round trip of `Suspend`.
  An interrupted wait also caused two registrations, whose frames lasted until 14.6 s after the call at a round trip of 1.7 s, instead of 6.1 s.
- **Cause.** A phone that left the wait discarded its unconfirmed attachments. A phone that stayed in it had no route for an acknowledgment, and still completed the suspension.
  The new request was due at once, and so did not wait for the second handshake.
- **Fix.** A phone that leaves the wait repeats the detaches, and keeps those attachments as predecessors. An acknowledgment ends the wait too, and the phone registers and suspends again.
  The request waits for both handshakes, as that of a wake does.
- **Rejected.** A saved acknowledgment would put a call into the profile. A suspension that skips the wait while a report is unacknowledged would bring the leak back for such applications.
- **Cost.** An interrupted wait sends up to six more detaches, and two requests for neighbors. An acknowledgment during it costs two handshakes and a registration, and delays `Suspend` by about five round trips.
- **Tests.** Those of `cancelled_departure_test.go`.
