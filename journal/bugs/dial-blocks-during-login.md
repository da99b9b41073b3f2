# Dial blocked while a sleeping phone's Login was pending

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** Without coverage, `hangup` after `login` and `call` found no call. The callee rang when the coverage returned.
- **Cause.** [The wake without a region](dial-blocks-without-a-call.md) was skipped during a takeover, so the phone could hold no attempt.
- **Fix.** The phone wakes then too. That sends nothing, and the takeover replaces its request once the region is known.
- **Cost.** If another device had displaced the phone, [the held attempt ended as superseded](call-during-takeover-superseded.md), which needed a second fix.
- **Tests.** `TestCallIsHeldDuringTheLoginOfASuspendedPhone`.
