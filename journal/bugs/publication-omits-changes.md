# A repeated publication did not list the changes of a killed one

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** `publish` died between its last save and its output. The repetition did not say that TURN servers or the issuer need new files.
- **Cause.** The changes were printed after the state had forgotten them.
- **Fix.** They are printed first, and nothing is signed if that fails.
  The same tester lost the first bundle of a new router. The router's error now names `sign`, which writes another.
- **Test.** `TestNothingIsPublishedIfItsChangesCannotBePrinted`.
