# A hotline's probes filled its operators' inboxes

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** After their group had been without a quorum for 290 s, operators were told of 4 to 7 dropped calls.
- **Cause.** The hotline probed every 13 s. A group without a leader keeps each attempt for 5 minutes, and records them all at its repair. An inbox keeps 16.
- **Fix.** The delay between probes doubles from 2 s to 30 s, so that 5 minutes have at most 10.
- **Cost.** After a long outage an operator can get its first caller up to 30 s after the repair.
- **Tests.** `TestProbesOfALongOutageLeaveRoomInTheOperatorsInbox`.
