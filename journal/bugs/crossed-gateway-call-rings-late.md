# A crossed call rang late at a SIP gateway

- **Found by** an independent tester of the SIP gateway (a model).
- **Symptom.** When two softphones dialed each other at once, one got 486, and rang only 3.5 s later.
- **Cause.** The yielded attempt kept the gateway's only line while it waited for the acknowledgment of its CANCEL. The peer had never accepted that invite, so it sent none.
- **Fix.** The gateway does not wait after `crossed`. The phone still repeats the CANCEL.
- **Test.** `TestCrossedCallRingsBeforeTheCancellationIsAcknowledged`.
