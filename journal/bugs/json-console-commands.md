# The JSON console ignored a field, and dropped replies at quit

**Found by.** An independent tester of the SDK (a model).

**Symptom.** `block` with an `address` field replied `ok`, but blocked the last caller and hung up. `answer` followed by `quit`
got neither `ok` nor `error`.

**Cause.** All commands decode into one structure, so the field was known, and `peer` took its default. The console stopped
reading the results of background commands when it left its loop.

**Fix.** A value in another command's field is an error that lists the right fields. At `quit` the console closes the phone,
cancels the pending commands and reports each result.

**Cost.** A script that sent such a field must omit it.

**Tests.** `TestFieldOfAnotherCommandIsAnError` and `TestPendingCommandGetsItsReplyAfterQuit` in `console`.
