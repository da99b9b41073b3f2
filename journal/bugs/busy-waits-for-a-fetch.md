# Callers of a busy phone got no response for 11 s

- **Found by** an independent tester of the promises under load (a model), at a callee with five calls a second.
- **Symptom.** Other calls rang meanwhile. The waiting callers all got `busy` within one second, together with the phone's first count of dropped records in 12 s.
- **Wrong guess.** The failing spines. They only lost a transmission or two.
- **Cause.** The leader held a rejection until an inbox request had released the record. A phone has one such request in progress, and the leader leaves a fetch unanswered
  for up to 11 s, as it does after an election. One had preceded the symptom by 4 s. The history shows no inbox requests, so this is inferred from the times, which match their backoff.
- **Fix.** The rejection itself releases its record. The caller's retransmissions repeat it, and nothing else is on its path.
- **Test.** `TestBusyDoesNotWaitForTheCalleesFetch`.
