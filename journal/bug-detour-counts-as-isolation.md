# Open: detour counts as isolation

- **Found by** an independent tester of the routers (a model).
- **Trigger.** Portals reach only a relay that reaches the spines only by a detour.
- **Symptom.** Nobody can log in.
- **Cause, by reading.** A relay's health ignores detours. One attempt to show this in the simulated network, with two relays, did not fail.
- **Fix.** None yet.
- **Test.** None yet.
