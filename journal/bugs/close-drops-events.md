# The bindings' Close dropped unread events

**Found by.** An independent tester of the SDK (a model).

**Symptom.** With 16 events unread, `Close` discarded the rest, including `ended`.

**Cause.** The queue is bounded, and nothing waited for room after `Close`.

**Fix.** Those events go to a second list, which `WaitEvent` returns before `ErrorClosed`. The SDK's own queues bound it.

**Cost.** None.

**Tests.** `TestCloseKeepsEveryUnreadEvent` in `mobile`.
