# A restart of the spines after a loss of all disks left bindings without push tokens

- **Found by** an independent tester of the lighthouses' state (a model).
- **Symptom.** The spines restarted 20 s after a group had lost its disks. The phones restored their bindings, but only 1 of 20 got a push after a kill.
- **Cause.** A spine tells phones of a loss for 15 minutes, so that they send their tokens again. That deadline was only in its memory.
- **Fix.** The snapshot holds the remaining seconds, in an optional field. The time for which the spine is down does not count.
  A spine that loses its disk [learns it from the group](forced-recovery-loses-push-tokens.md).
- **Test.** `TestSubscriptionIsRestoredAlthoughTheSpinesRestartAfterADataLoss`.
