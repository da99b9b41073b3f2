# `MistBindingsLost` was muted for 25 hours after a move

**Found by** a review of the journal and the documents (a model).

**Symptom.** A group that lost bindings within a day of any change of its slots raised no alert.

**Cause.** The rule compared with the day's highest count, which a move invalidates, and so it exempted the group.

**Fix.** It compares with the highest count since the group's last move.

**Cost.** The rule uses `@ end()` in a subquery. A loss during a move, or within 15 minutes of its end, still looks like the move itself.

**Test.** "a lighthouse group loses a fifth of its bindings an hour after a move" in `deploy/alerts_test.yml`.
