# The members of a removed home stayed `online`

- **Found by** an independent tester of the operators' tools (a model).
- **Symptom.** They could neither call nor be called. A phone that started stayed `logging_in` without a reason.
- **Cause.** Only the enrollment checked that the directory lists the home.
- **Fix.** Such a phone is `reconnecting` or `logging_in`, with `ErrUnknownHome`. It keeps its portals, and so learns if the home returns.
- **Cost.** None.
- **Tests.** `TestMembersOfARemovedHomeAreNotOnline`.
