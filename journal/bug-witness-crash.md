# Open: witness crash

- **Found by** a review of the journal and the documents (a model).
- **Trigger.** A demoted member's witness crashes, and the member returns.
- **Symptom.** Two healthy members form no quorum.
- **Cause, by reading.** A dead witness looks like a partitioned one.
- **Fix.** None yet.
- **Test.** None yet.
