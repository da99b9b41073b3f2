# Open: move stalls on cut link

- **Found by** an independent tester of the registry (a model).
- **Trigger.** One link of a leader is cut during a move of slots.
- **Symptom.** The move stalls, and some users cannot log in or be called.
- **Cause, by reading.** A move counts spines, not spine groups, and takes no detour.
- **Fix.** None yet.
- **Test.** None yet.
