# Open: stopped clocks

- **Found by** a review of the journal and the documents (a model).
- **Trigger.** A phone's clock stops, or two neighbors' clocks stop together.
- **Symptom.** A superseded device rings.
- **Cause, by reading.** A frame's deadline does not pass.
- **Fix.** None yet.
- **Test.** `TestSupersededPhoneWithStoppedClockDoesNotRing`, which is expected to fail.
