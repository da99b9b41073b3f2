# Open: a blocked caller causes a second push if the woken phone closes

- **Found by** an independent tester of the [second push](bug-kill-during-wake-loses-call.md) (a model), in 6 of 8 trials. That fix caused it.
- **Symptom.** A phone resumes for a blocked caller's attempt, and closes 3 s later. A second push follows.
- **Cause,** from the code. The lighthouse expects a verdict after a release, and the phone dismisses an ignored invite only if it is stale.
- **No fix was tried.** The second push stays, because a call was lost without it.
- **Test.** `TestIgnoredCallerCausesOnePushIfTheWokenPhoneCloses` is expected to fail.
