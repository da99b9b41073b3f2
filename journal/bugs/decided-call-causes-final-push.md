# A call that had rung woke the phone 100 s later

- **Found by** a load test of real processes (a model). All 24 suspended phones got pushes for calls that they had rejected.
- **Symptom.** A phone rejects a call and suspends at once. It wakes, and suspends again within 4.5 s. A final push follows.
- **Cause.** A suspension makes the lighthouses hold the invites of the last 1.5 s, also those whose verdict has passed. The wake released the invite with its own deadline.
  The phone ignored that repetition, and dismissed only the stale one, which comes 4.5 s later. The invite therefore counted as undecided.
- **Fix.** The phone also dismisses a decided invite that its latest commit may have released with its own deadline.
- **Cost.** One short frame. The push at the first suspension is [another bug](ended-call-causes-push.md).
- **Test.** `TestCallThatRangJustBeforeASuspensionCausesNoLatePush`.
