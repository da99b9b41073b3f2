# `Dial` failed while an online phone handled a push

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** `Dial` returned `ErrNotOnline` during `Resume`.
- **Cause.** The core refused calls during every login, also if it still had an acknowledged binding.
- **Fix.** It calls by that binding.
- **Test.** `TestRegisteredPhoneCallsWhileItLogsInAgain`.
