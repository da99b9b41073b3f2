# The push of a missed call was lost with its leader

- **Found by** a reviewer (a model), in virtual time.
- **Symptom.** The gateways were down for 38 s, a caller cancelled, and the leader crashed 20 s later. The sleeping callee got no push, and no report until its next wake. A brief loss of the lease did the same.
- **Cause.** A pending push was only in the leader's memory. A new leader repeated only those of the last 11 s, and a leader without a lease cancelled all.
- **Fix.** The leader tells its followers of each push that no gateway has accepted after 2 to 3 s, and of its end. A member that starts to serve continues those pushes within their lifetime, if the callee still has a record that no process has claimed.
  A member without a lease also keeps the push of each attempt that it erases.
- **Options.** A new leader could push every phone with a recent unfetched record. That wakes all phones that are off again at each election, and sends the pushes that were over the budget, whose time a caller must not choose.
  A flag in the record would need two more commits for each push during an outage of the gateways.
- **Cost.** A new notice, which an older member counts as malformed. It is sent only for slow pushes, and repeated about 250 times a second at most. If the notice of a push's end is lost, an election within 2 minutes can repeat that push.
- **A leak in the first version.** It passed a pointer into a phone's request to a function value, which moved each request to the heap. The audit then found a claim's call ID beside the caller's handle, in about half of its runs.
  `TestNoLocalVariableOfALighthousesCallPathMovesToTheHeap` now checks the compiler's escape analysis.
- **Tests.** `TestPushOfAMissedCallOutlastsItsLeader`, `TestNextLeaderRepeatsNoPushThatHasEnded`.
