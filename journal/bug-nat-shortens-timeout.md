# Open: nat shortens timeout

- **Found by** a review of the journal and the documents (a model).
- **Trigger.** A NAT's timeout becomes shorter.
- **Symptom.** Calls are late or lost for up to 30 minutes.
- **Cause, by reading.** The phone trusts its measurement for that long.
- **Fix.** None yet.
- **Test.** None yet.
