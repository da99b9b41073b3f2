# `MistCallsFail` fired after 4.6 minutes instead of 3

- **Found by** an independent tester of the operator's tools (a model).
- **Cause.** The rule counted from the last sample with the state `ok`. The probe exports that state until the next round ends, and a failing round takes over a minute.
- **Fix.** It counts from the end of the last successful round.
- **Test.** "test calls fail after minute 4, and each failing round takes two minutes" in `deploy/alerts_test.yml`.
