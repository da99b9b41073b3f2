# The alerts omitted two kinds of group that was down

- **Found by** two independent testers of the operators' tools (a model).
- **Symptom.** `MistNoLeader` did not fire for a retiring lighthouse group that still had members. `MistGroupDown` stopped firing after a day.
- **Cause.** A lighthouse exported `mist_retiring` as soon as its topology said so. The rules took a silent router's labels from its samples of the last day.
- **Fix.** A lighthouse exports `mist_retiring` only once its group has handed over every slot. A recording rule repeats each target's latest labels for as long as it is a target.
- **Cost.** Prometheus stores two more series for each router. It forgets the labels of a silent router only if it is itself down for three days.
- **Tests.** `TestRetiringLighthouseIsMonitoredWhileItServesMembers`, `TestGroupDownAlertFiresForMoreThanADay`.
