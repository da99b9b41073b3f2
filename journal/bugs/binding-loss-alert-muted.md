# `MistBindingsLost` was muted for 25 hours after a move

**Found by** a review of the journal and the documents (a model).

**Symptom.** A group that lost bindings within a day of any change of its slots raised no alert.

**Cause.** The rule compared with the day's highest count, which a move invalidates, and so it exempted the group.

**Fix.** It compares with the highest count since the group's last move.

**Cost.** The rule uses `@ end()` in a subquery.

**Second fix.** A loss during a move, or within 15 minutes of its end, still looked like the move itself. For a day after a group's slots have changed, the alert
now also fires if the group has under half of the bindings that the change leaves it. That covers a loss of all disks, and lasts up to an hour.

A tester of that fix (a model) found two faults with a real Prometheus. A spine group with the same ID has no slots, which muted the rule, and a new group at a
reused address inherited the earlier counts, which fired it. The rule now records the counts by lighthouse group.

**Third fix.** A group whose earlier slot count Prometheus had not seen, such as a new one, still raised no alert. Counts cannot tell that loss from a move that gives away most slots.
Each lighthouse now exports the start of its group's history, which changes only when all disks are lost, and a change fires the alert for an hour.

**Limit.** Around a move, a forced recovery that keeps the history and over half of the bindings raises no alert. The operator has then run that recovery.

**Tests.** "a lighthouse group loses a fifth of its bindings an hour after a move" and "a lighthouse group loses all disks during a move, and another does so 5 minutes after it"
in `deploy/alerts_test.yml`. "a new lighthouse group loses all disks 5 minutes after its first move" covers the third fix.

**Fourth fix.** Each lighthouse also exports `mist_registry_recoveries`, and a change fires the alert for an hour, which removes that limit.
