# A deferred ring after a fast wake caused a second push

- **Found by** an independent tester of the SDK (a model), in 6 of 6 trials.
- **Symptom.** A phone with `DeferRinging` resumed within 1 s of the dial, the call ended before `ConfirmRinging`, and the application closed. A second push followed after 29 s.
- **Cause.** Such a call sends no verdict. The phone dismissed its invite only if the age suggested that it had been held, and that of a fast wake does not.
- **Fix.** A phone with a subscription dismisses every deferred ring. It cannot know which invites are held: a member that has restarted also holds those of awake phones.
- **Cost.** One frame to the phone's own lighthouses for each such ring. The caller gets nothing.
- **Test.** `TestDeferredRingAfterAFastWakeCausesOnePush`.
