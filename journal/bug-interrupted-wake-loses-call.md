# Open: interrupted wake loses call

- **Found by** an independent tester of the SDK (a model).
- **Trigger.** `Close` or a network change interrupts a wake, or the lighthouses restart in turn.
- **Symptom.** The missed call is lost.
- **Cause, by reading.** A held invite is sent once and erased.
- **Fix.** None yet.
- **Test.** None yet.
