# A push gateway looked healthy while all its pushes failed

- **Found by** an independent tester of the operators' tools (a model).
- **Symptom.** A gateway that could not reach its push service woke nobody, while `mist status`, the probe and the alerts reported nothing.
- **Cause.** The reply to a lighthouse's ping showed only that the gateway ran with the right key and time.
- **Fix.** The reply has an optional flag once every push to some service has failed for 3 minutes. It does not name the service, which could name a member's country.
- **Cost.** A gateway keeps the times of the first and last failure of each service for 10 minutes.
- **Tests.** `TestServiceThatAcceptsNoPushIsReported`, `TestServiceCheckNamesAWrongKeyAndAWrongClock`.
