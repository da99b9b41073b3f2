# An authority with a clock ahead made registered phones unreachable

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** Routers refused two publications from a clock 3 days ahead. After a third with the right time, registered phones showed `online` and did not ring.
- **Cause.** The second publication ratcheted the authority's copy of each group secret past the present. Routers installed it under the same generation,
  so no handle opened and no phone was told.
- **Fix.** A publication gives a new generation to each group whose secret lacks an epoch in use, and says so. Routers keep their own copy until the phones have moved.
  The cost is that all phones register again, also after a publication from a clock that is behind.
- **A new router's bundle** from such a publication stayed invalid, as a tester of that fix found. The next publication now writes it again.
- **Tests.** `TestFirstBundleFromAClockAheadIsWrittenAgain` and `TestHandlesOpenAfterPublicationsWithAClockAhead`.
