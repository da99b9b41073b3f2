# A cancelled attempt had the result `connected`

- **Found by** an independent tester of recent fixes (a model).
- **Symptom.** `Cancel` returned nil, or the context of `Dial` ended, while the answer waited for [a directory check](new-relay-candidate-removed.md). The result was `connected`.
- **Cause.** `Cancel` hung up, and the end of the call released the queued outcome.
- **Fix.** It discards the queued events, and reports `rejected` with `cancelled`.
- **Rejected.** Returning `ErrCallState` would connect a call up to 10 s after its application had ended the context.
- **Cost.** The callee may already have its confirmation, and then sees a call that connects and is hung up.
- **Test.** `TestCancelDuringTheDirectoryCheckOfAnAnswerCancelsTheAttempt` in `client` fails without the fix.
