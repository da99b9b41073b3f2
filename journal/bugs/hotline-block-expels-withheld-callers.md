# A block ended the waits of all withheld callers

- **Found by** an independent tester of the hotline's fixes (a model).
- **Symptom.** The first block of any member ended each withheld caller's wait as `queue_timeout`.
- **Cause.** The queue applied the rule for new withheld calls to the callers whom it had already admitted.
- **Fix.** A block ends only the requests that have the blocked address.
- **Cost.** A blocked member who already waits without a caller ID keeps that position. Operators can reject the call.
- **Tests.** `TestBlockKeepsTheWaitOfAWithheldCaller`.
