# A retiring lighthouse group left the alerts while phones still addressed it

- **Found by** an independent tester of the operators' tools (a model).
- **Symptom.** When such a group crashed in the 15 minutes after its slots had moved, most calls failed, and no alert fired.
- **Cause.** `mist_retiring` became 1 after the last step of the move, but phones address the old group until they have new handles.
- **Fix.** It becomes 1 only after that time, when `mist status` also reports the move as finished.
- **Cost.** A retired lighthouse that restarts is expected for another 15 minutes. If it is stopped meanwhile, its alerts last until its scrape target is removed.
- **Tests.** `TestRetiringLighthouseIsIndispensableUntilItsMoveHasDrained`, `TestRetiringLighthouseIsMonitoredWhileItServesMembers`.
