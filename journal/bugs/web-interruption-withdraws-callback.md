# A lock or a closed page withdrew a callback request

- **Found by** an independent tester of the clients (a model), by reading.
- **Symptom.** **Lock now** in another tab during a callback's ring erased the request. So did the end of the page between **Answer** and the offer.
- **Cause.** Both hung up, which rejects an incoming call whose answer has not left.
- **Fix.** Both now end the callback as `gone`, after which the hotline tries again. An erasure still rejects a callback that rings.
- **Cost.** None.
- **Tests.** `TestInterruptedCallbackKeepsItsRequest`.
