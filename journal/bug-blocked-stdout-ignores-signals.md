# Open: blocked stdout ignores signals

- **Found by** an independent tester of the fixes (a model).
- **Trigger.** Nothing reads the output of `mist phone`.
- **Symptom.** It ignores signals, and its call stays connected.
- **Cause, by reading.** The console's loop waits for the write.
- **Fix.** None yet.
- **Test.** None yet.
