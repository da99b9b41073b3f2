# `MistBindingsLost` did not fire for a group that had once moved slots

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** Such a group lost all disks, and no alert fired. An [earlier fix](binding-loss-alert-muted.md) caused this.
- **Cause.** A replica with an empty disk reports the group's past moves as unfinished. The rule took that for a new move, and discarded the earlier counts.
- **Fix.** Moving slots count as a move only if they continue from a change of the group's slots, or from the start of Prometheus' data.
- **Test.** "a lighthouse group that once took part in a move loses all disks" in `deploy/alerts_test.yml`.
