# A slow clock lowered the version floor

Found by a review of the journal and the documents (a model).

**Symptom.** After a loss of data, a leader that started with a slow clock could write a version that an earlier device outranks.

**Cause.** The floor came from one clock.

**Fix.** The floor is the median of the three members' floors.

**Cost and limits.** Two wrong clocks still defeat it.

**Tests.** `TestVersionFloorToleratesOneWrongClock`.
