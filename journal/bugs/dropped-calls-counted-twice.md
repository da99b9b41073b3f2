# Dropped calls were counted again after a late acknowledgment

- **Found by** an independent tester of the clients (a model).
- **Symptom.** The count rose from 1 to 4 while the application showed the 1. Its acknowledgment had no effect, so it then showed 4 further calls.
- **Cause.** The SDK and the lighthouses reset the count only if it still equaled the acknowledged one. The mobile binding also queued outdated counts.
- **Fix.** Both subtract the acknowledged count. `WaitEvent` returns the present count in each status.
- **Cost.** None. An acknowledgment that has no response for about 20 s is still abandoned, because a new request could erase later drops. Those calls can then be counted again.
- **Tests.** `TestAcknowledgedDroppedCallsAreNotCountedAgain`, `TestRepeatedAcknowledgmentDoesNotEraseLaterDrops`.
