# Open: dial fails during wake

- **Found by** an independent tester of the SDK (a model).
- **Trigger.** `Dial` runs while an online phone handles a push.
- **Symptom.** It gives `ErrNotOnline`.
- **Cause, by reading.** The wake leaves the online state.
- **Fix.** None yet.
- **Test.** None yet.
