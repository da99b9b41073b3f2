# A call timed out after a change of network in a cut

- **Found by** an independent tester of call histories (a model).
- **Symptom.** `Status.Cut` was `own_home`, but an attempt lasted its whole timeout instead of ending as `unavailable`.
- **Cause.** The portals had refused the SDK's search, so the phone had no attachment. The core learned of a cut only from an attachment.
- **Fix.** Without an attachment, the core asks the driver whether its search was refused. `Dial` repeats that search at once, so that an old refusal fails no call after the repair.
- **Cost.** None.
- **Tests.** `TestCallIsUnavailableIfOnlyASearchHasShownTheCut`.
