# Open: hangup lost at suspend

- **Found by** a review of the journal and the documents (a model).
- **Trigger.** A phone hangs up during the peer's outage and suspends, or logs out during a roam.
- **Symptom.** The peer stays connected for a minute.
- **Cause, by reading.** The suspension ends the repetitions.
- **Fix.** None yet.
- **Test.** None yet.
