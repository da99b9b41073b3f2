# A blocked caller caused a second push if the woken phone closed

- **Found by** an independent tester of the [second push](kill-during-wake-loses-call.md) (a model), in 6 of 8 trials. That fix caused it.
- **Symptom.** A phone resumes for a blocked caller's attempt, and closes 3 s later. A second push follows.
- **Cause.** The lighthouse expects a verdict after a release, and the phone dismissed an ignored invite only if it was stale, 4.5 s after the wake.
- **Fix.** For 4.5 s after a commit, the phone also dismisses an ignored invite that is not stale, if its attempt may have begun before that commit. That covers a killed phone too.
- **Cost.** One frame to the phone's own lighthouses for each such transmission. The caller gets nothing.
- **Tests.** `TestIgnoredCallerCausesOnePushIfTheWokenPhoneCloses`, `TestIgnoredCallerCausesOnePushIfTheRestartedPhoneCloses`.
