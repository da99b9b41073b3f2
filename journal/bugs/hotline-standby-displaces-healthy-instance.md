# A standby displaced a healthy instance

- **Found by** an independent tester of the hotline's fixes (a model).
- **Symptom.** The standby took over when only the lighthouse group of its own standby profile was down.
- **Cause.** Its call timed out before that group counted as unavailable, and it checked only the hotline's group.
- **Fix.** It also renews the standby profile's registration before and after the call, and takes over only if both succeed.
- **Cost.** A takeover takes two more round trips. There is none while that group is down.
- **Tests.** `TestOutageOfTheStandbyProfilesGroupCausesNoTakeover`.
