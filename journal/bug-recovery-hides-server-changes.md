# Open: recovery hides server changes

- **Found by** an independent tester of the fixes (a model).
- **Trigger.** An authority and its topology file are restored from before a change of TURN servers or push.
- **Symptom.** `publish --dry-run` omits that the change is undone, so a removed server returns.
- **Cause, by reading.** Recovery takes both from the backup.
- **Fix.** None yet.
- **Test.** None yet.
