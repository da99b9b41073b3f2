# Open: a kill just after the profile has recorded a call loses that call

- **Found by** an independent tester of histories (a model), in 18 of 4,485 attempts to phones with push. Its load often killed a phone as soon as `Resume` returned.
- **Symptom.** A phone is killed within 0.1 s of a ring or a missed call, before the application has read it. The next process shows nothing.
- **Cause.** The SDK saves the call's ID, and then passes the call to `Incoming` or `MissedCalls`. The next process omits every saved call.
- **Failed attempt.** Saving the ID after the delivery shows this call. But a kill just before that write then shows a call that has rung as missed:
  `TestPhoneKilledBeforeItSavesARingShowsTheCallOnce` failed.
- **Why no fix is safe.** The write and the application's read cannot be atomic. A kill just before the read and one just after it leave the same profile, also with a second write.
  Only an application that stores call IDs with its own call history could tell them apart, and the SDK has no such interface.
- **Test.** `TestPhoneKilledAfterItSavesARingShowsTheCallOnce` is expected to fail.
