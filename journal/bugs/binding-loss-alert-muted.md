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

**Still open.** In that period a smaller loss raises no alert. Neither does one in a group that should keep under 100 bindings, or whose earlier slot count Prometheus has
not seen, such as a new group. Without that count, the rule cannot tell a loss from a move that gives away most slots.

**Tests.** "a lighthouse group loses a fifth of its bindings an hour after a move" and "a lighthouse group loses all disks during a move, and another does so 5 minutes after it"
in `deploy/alerts_test.yml`. `TestLossOfANewGroupAfterItsFirstMoveRaisesAnAlert` in `test/operations` is expected to fail.
