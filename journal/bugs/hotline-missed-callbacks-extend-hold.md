# Missed callbacks lengthened the hold after a restart

- **Found by** an independent tester of the clients (a model).
- **Symptom.** With 80 requests that waited for their retries, a first caller who had left stalled the queue for 61 s instead of 14 s.
- **Cause.** The hold followed from the caller's index among all requests, not from its position.
- **Fix.** The hold follows from the position.
- **Cost.** A restart begins each retry delay anew. A caller behind many missed callbacks that were due therefore knows a higher position, and a new caller can pass it before its return.
- **Tests.** `TestMissedCallbacksDoNotExtendTheHoldAfterARestart`.
