# A group could not open the refreshes of a referred phone

- **Found by** an independent tester of the registry (a model), by reading. It was reproduced in virtual time.
- **Symptom.** A phone registered with the new directory before its slot had moved. After the target lost all disks, it did not ring within 15 minutes.
- **Cause.** The source had sealed its resume handle, and it sent its refreshes to the target.
- **Fix.** The group that opens a registration seals the handle, and passes it in an optional field of the referral.
  An answer to such a refresh, or a second registration, would have shown portals whose slot has moved.
- **Tests.** `TestRefreshRestoresABindingThatWasRegisteredByReferral`, `TestLargestReferredRegistrationFitsTheErasedBuffer`.
