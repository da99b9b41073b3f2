# One phone's failing endpoint raised the alert for its whole push service

- **Found by** an independent tester of the operators' tools (a model). It was a regression of [the report of failing services](gateway-was-healthy-while-its-pushes-failed.md).
- **Symptom.** Two calls to a phone whose endpoint answered 403 or 507 raised the critical `MistServiceFails`, if no other push used that service meanwhile.
- **Cause.** The gateway took `failed` and `rejected` for results of the service, although they can concern one endpoint.
- **Fix.** A run of failures counts only if it has two endpoints. The gateway compares one byte of their hashes, which identifies no phone.
- **Cost.** A dead service that only one phone uses is not reported. Two broken endpoints still look like a dead service until it accepts a push.
- **Tests.** `TestFailuresOfOneEndpointDoNotReportItsService`, `TestServiceThatAcceptsNoPushIsReported`.
