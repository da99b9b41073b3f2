# Open: traceable websockets

- **Found by** a review of the journal and the documents (a model).
- **Trigger.** A phone is in a browser or behind a public proxy, or a router is paused within 10 s of a call (read in the code).
- **Symptom.** The callee stays traceable.
- **Cause, by reading.** Its socket is not renewed, or the erasure does not run.
- **Fix.** None yet.
- **Test.** None yet.
